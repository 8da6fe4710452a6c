# A move abandons an event whose last commit has dropped a temporary table

- Status: open
- Kind: promise
- Reproducer: An event's `DROP TABLE temporary_table, base_table`, and a move before its next commit
- Found by: A follow-up of suspected bugs.
- Symptom: The run ends half done, with a warning in the server's log. Drop the two kinds of table in separate statements, the temporary ones first.
- Cause: The checkpoint has the session's settings from before the statement, which list the temporary tables. `can_export_committed_session` refuses a statement that changes them, or that runs under `LOCK TABLES`.
- Fix: Not attempted. The commit hook runs before the statement has changed that list, so it would have to predict the settings, as it does [the session transaction](move_abandons_event_that_reads_temporary_table.md).
- Test: `tests/integration/test_program_recovery.py::test_moved_event_continues_after_a_commit_that_drops_a_temporary_table`, expected to fail
- Cost: None.
