# Unread `log show` commands on large rows exceed a small `limits.server_memory`

- Status: fixed
- Kind: promise
- Reproducer: `unread_log_shows_exceed_server_memory.py`
- Found by: the independent check of the last fixes
- Symptom: Eight pagers on rows of 16 MiB took a server with a limit of 512 MiB to 1,343 MiB.
- Cause: Each blocked request keeps a row and its text.
- Fix: The permit for large rows is held during the write. That alone [delayed other accounts' commands](unread_log_show_blocks_other_accounts.md),
  so a request that waits for a permit closes the connection of a holder that has sent nothing for 2 s. That command resumes once its output is read.
- Test: `tests/integration/test_history_resources.py::test_unread_large_rows_fit_the_memory_limit`
- Cost: A command on large rows can wait 2 s for each unread one, or for as long as slow readers take for one row. While it waits, it holds its record, but not the text.
