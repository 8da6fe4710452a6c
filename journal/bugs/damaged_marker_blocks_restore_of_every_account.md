# A damaged marker stopped all uploads and every restore

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: After one flipped bit in `cluster`, the servers never archived again, and `restore --all` refused every account.
- Cause: The marker was written once, and the restore required it.
- Fix: A server that has joined the archive replaces a damaged marker, unless its own state shows that its key is wrong. The restore ignores the damage. A missing marker is treated as before.
- Test: `tests/integration/test_archive_damage.py`, `test_damaged_marker_is_replaced_and_stops_no_restore`
- Cost: None.
