# A small server's peak memory consisted mostly of free pages

- Status: fixed
- Kind: promise
- Reproducer: [the soak](../soak.md)
- Found by: the soak
- Symptom: Peak memory varied between 160 and 326 MiB from round to round, and once exceeded the limit on its growth.
- Cause: `HeapTrimmer` kept up to 256 MiB of free pages for 20 s, however little memory was in use. With jemalloc
  returning pages at once, the same load peaked at 56 to 103 MiB in its first 13 rounds.
- Fix: The reserve is 32 MiB, or the memory in use if that is more.
- Test: `tests/unit/base/heap_trimmer_test.cpp::HeapTrimmerTest.ReturnsPagesBeyondTheReserveAtOnce`
- Cost: A server that uses under 256 MiB calls `madvise` more often, at most in one burst every 5 s.
