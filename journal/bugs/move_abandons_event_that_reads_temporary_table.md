# A move abandons an event that has only read its temporary table

- Status: fixed
- Kind: promise
- Reproducer: `clients/move_abandons_event_that_reads_temporary_table.py`
- Found by: The independent check of `c7f2cd31`.
- Symptom: The run ends half done, if its last commit read or changed a temporary table.
- Cause: The checkpoint is exported before the committing request, so it has the old version of the session's transaction. The commit's outcome also claims a change of the session, which makes its recovery drop the temporary tables and named locks.
- Fix: The checkpoint gets the session transaction and the version that the commit leaves, and an outcome without that claim. Any other version still abandons the run. So does a commit that itself creates or drops a temporary table, or runs under `LOCK TABLES`.
- Test: `tests/integration/test_program_recovery.py::test_moved_event_keeps_the_session_state_of_its_last_commit` and `test_move_abandons_event_that_has_changed_its_session_since_its_last_commit`
- Cost: None.
