# `log show` of a large row stalled other accounts

- Status: fixed
- Kind: hang
- Reproducer: `operations/log_show_of_large_row_stalls_other_accounts.py`
- Found by: The independent check "operator's tools".
- Symptom: A 48 MB value blocked an event loop for 2 s.
- Cause: Rows were decoded and serialized on a loop that serves clients.
- Fix: The export runs on a thread of its own, as `verify` and in-place restores do.
- Test: `tests/integration/test_admin_commands.py::test_log_show_of_large_row_blocks_no_event_loop`
- Cost: One thread for each running `log show`.
