# An event's small `DELETE` fails at the storage limit

- Status: fixed
- Kind: promise
- Reproducer: `clients/event_delete_fails_at_storage_limit.py`
- Found by: The independent check of `c7f2cd31`.
- Symptom: It gets error 1114, which only the server's log shows. A client's `DELETE` works.
- Cause: The run's checkpoint is part of the commit, and is larger than the deleted rows.
- Fix: The storage limit ignores a commit's changes in `kScheduleSpace`. They still count towards the account's size while the run lasts.
- Test: `tests/integration/test_event_limits.py::test_event_deletes_at_the_storage_limit`
- Cost: None.
