# Unread `log show` commands on large rows exceed a small `limits.server_memory`

- Status: open
- Kind: promise
- Reproducer: `unread_log_shows_exceed_server_memory.py`
- Found by: the independent check of the last fixes
- Symptom: Eight pagers on rows of 16 MiB took a server with a limit of 512 MiB to 1,343 MiB.
- Cause: Each blocked request keeps a row and its text.
- Fix: Holding the permit for large rows during the write bounded it, but [delayed other accounts'
  commands](unread_log_show_blocks_other_accounts.md), and was undone.
- Test: `tests/integration/test_history_resources.py::test_unread_large_rows_fit_the_memory_limit`, expected to fail
- Cost: None.
