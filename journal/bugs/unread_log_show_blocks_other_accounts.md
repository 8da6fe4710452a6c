# An unread `log show` delayed other accounts' for 60 s

- Status: fixed
- Kind: hang
- Reproducer: `unread_log_show_blocks_other_accounts.py`
- Found by: the independent check of the cluster and storage fixes
- Symptom: On a server of 500 MiB, each pager delayed another command by a minute.
- Cause: [The permit for large rows](parallel_verify_of_large_rows_exceeds_server_memory.md) was held during the write.
- Fix: It was then held only while the row is formatted. Now a waiting command [reclaims it](unread_log_shows_exceed_server_memory.md) after 2 s.
- Test: `tests/integration/test_history_resources.py::test_unread_large_rows_delay_no_other_reader_at_a_low_memory_limit`
- Cost: See that record.
