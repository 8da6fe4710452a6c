# An event logs its open cursor with each commit

- Status: open
- Kind: promise
- Reproducer: `clients/event_cursor_multiplies_change_log.py`
- Found by: The independent check of `c7f2cd31`.
- Symptom: A loop over 600 rows that calls a procedure of over 1 KiB writes 147 MB of change log.
- Cause: Cursors and procedure texts are blobs of the session's settings, which the checkpoint stores as one value. Each call and return changes that value.
- Fix: Not attempted. Each blob needs its own key, which is a new stored format.
- Test: `tests/integration/test_open_event_bugs.py::test_event_logs_its_cursor_once`, expected to fail
- Cost: None.
