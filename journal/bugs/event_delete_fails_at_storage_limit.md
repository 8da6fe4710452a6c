# An event's small `DELETE` fails at the storage limit

- Status: open
- Kind: promise
- Reproducer: `clients/event_delete_fails_at_storage_limit.py`
- Found by: The independent check of `c7f2cd31`.
- Symptom: It gets error 1114, which only the server's log shows. A client's `DELETE` works.
- Cause: The run's checkpoint is part of the commit, and is larger than the deleted rows.
- Fix: Not attempted. The limit must not count checkpoints.
- Test: `tests/integration/test_open_event_bugs.py::test_event_deletes_at_the_storage_limit`, expected to fail
- Cost: None.
