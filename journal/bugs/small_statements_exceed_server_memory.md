# Hundreds of statements of just under 1 MiB exceed a small `limits.server_memory`

- Status: open
- Kind: promise
- Reproducer: the test
- Found by: a variant of the reproducer of that fix
- Symptom: 490 slow readers of rows of 900 KB took a server with a limit of 512 MiB to 556 MiB, and
  900 to 948 MiB.
- Cause: Statements under 1 MiB never wait or fail, so that no neighbour's memory use delays ordinary statements, and
  values under 1 MiB are copied before any check.
- Fix: [Returning free pages earlier](mixed_slow_readers_exceed_server_memory.md) sufficed for 250 readers, but not for
  490. Thresholds of 256 KiB passed the test three times, and were not kept:
  they break the promise that statements under 1 MiB never wait or fail, and still leave one threshold of unbounded
  memory for each connection.
- Test: `tests/integration/test_resource_isolation.py::test_readers_of_values_under_a_mebibyte_stay_within_the_memory_limit`, expected to fail
- Cost: None.
