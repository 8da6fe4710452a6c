# Hundreds of statements of just under 1 MiB exceed a small `limits.server_memory`

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: a variant of the reproducer of that fix
- Symptom: 490 slow readers of rows of 900 KB took a server with a limit of 512 MiB to 556 MiB, and
  900 to 948 MiB.
- Cause: Statements under 1 MiB never wait or fail, so that no neighbour's memory use delays ordinary statements, and
  values under 1 MiB are copied before any check.
- Fix: A small statement now waits, but only while evictions are under way, so the wait always ends; a small account's statement under 256 KiB still never waits.
  Eviction had freed one session a second. It now takes as many as the excess needs at once, and closes one that is blocked on its client after 0.1 s.
  [Returning free pages earlier](mixed_slow_readers_exceed_server_memory.md) had sufficed only for 250 readers. A fixed threshold of 256 KiB for
  all accounts still let 900 readers of rows of 250 kB reach 564 MiB. With the waits alone they still reached 419 to 533 MiB, of which only 68 were charged:
  each had a worker thread, and a page with a value of under 1 MiB. Values of over 256 KiB are now charged to their reader, and workers are limited by `server_memory`, which gave 398 to 442 MiB in 15 runs.
- Test: `tests/integration/test_resource_isolation.py::test_readers_of_values_under_a_mebibyte_stay_within_the_memory_limit`, and `test_readers_at_a_gateway_stay_within_its_memory_limit`
- Cost: The promise that a statement under 1 MiB never waits cannot hold together with a bound for the process, and is [narrower](../../docs/isolation.md#memory) now.
  Each statement reads one rarely written flag. Values of 256 KiB to 1 MiB [at first stayed out of the range cache](medium_values_slow_down_cached_reads.md).
