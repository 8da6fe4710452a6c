# A move abandons an event that has only read its temporary table

- Status: open
- Kind: promise
- Reproducer: `clients/move_abandons_event_that_reads_temporary_table.py`
- Found by: The independent check of `c7f2cd31`.
- Symptom: The run ends half done, if its last commit read or changed a temporary table.
- Cause: The checkpoint is exported before the committing request, which raises the version of the session's transaction. `resume_slot` requires the old version.
- Fix: Not attempted. The checkpoint must hold the version that its commit produces. Accepting any version would resume on changed tables.
- Test: `tests/integration/test_open_event_bugs.py::test_moved_event_continues_after_it_has_read_a_temporary_table`, expected to fail
- Cost: None.
