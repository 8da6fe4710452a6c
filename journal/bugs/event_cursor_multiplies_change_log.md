# An event logs its open cursor with each commit

- Status: fixed
- Kind: promise
- Reproducer: `clients/event_cursor_multiplies_change_log.py`
- Found by: The independent check of `c7f2cd31`.
- Symptom: A loop over 600 rows that calls a procedure of over 1 KiB writes 147 MB of change log.
- Cause: Cursors and procedure texts are blobs of the session's settings, which the checkpoint stores as one value. Each call and return changes that value.
- Fix: A new blob travels inside the call's state until that has cost as much as the stored blobs, and only then joins the settings. This also covers inner cursors, and a `CALL`'s traffic to its gateway. It needs no new format, unlike a key for each blob, which release 0.4.0 could not read after a failover. A replay compares the encoding without inlined blobs, which does not depend on earlier requests.
- Test: `tests/integration/test_event_limits.py::test_event_logs_its_cursor_once`
- Cost: Such a state is encoded twice.
