# `log show` could not pass a large row on a slow link

- Status: fixed
- Kind: promise
- Reproducer: `log_show_of_large_row_fails_on_slow_link.py`
- Found by: the independent check of the cluster and storage fixes
- Symptom: A row of 25 MB at 500 kB/s failed at each attempt.
- Cause: [The new timeout of 60 s](stalled_log_show_keeps_deleted_copy_on_disk.md) applied to a whole row.
- Fix: It applies to each 256 KiB.
- Test: `tests/integration/test_history_resources.py::test_large_row_may_take_longer_than_the_write_timeout`
- Cost: None.
