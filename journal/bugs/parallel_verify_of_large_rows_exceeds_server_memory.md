# Simultaneous `verify` and `log show` commands on large rows exceeded `limits.server_memory`

- Status: fixed
- Kind: promise
- Reproducer: `parallel_verify_of_large_rows_exceeds_server_memory.py`
- Found by: the independent check of disks and operator's procedures
- Symptom: Twelve commands on rows of 4 MiB took a server with a limit of 512 MiB to 1,163 MiB.
- Cause: Each command holds several copies of a row, and nothing limited their number.
- Fix: One verification runs, and one record of over 1 MiB is formatted, for each 256 MiB of the limit. Restores do not
  wait.
- Test: `tests/integration/test_history_resources.py::test_simultaneous_commands_on_large_rows_fit_the_memory_limit`
- Cost: Further commands wait. This limits the number of commands, not their bytes, so much larger rows need a higher
  limit.
