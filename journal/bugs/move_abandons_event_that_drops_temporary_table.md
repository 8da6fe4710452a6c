# A move abandons an event whose last commit has dropped a temporary table

- Status: fixed
- Kind: promise
- Reproducer: An event's `DROP TABLE temporary_table, base_table`, and a move before its next commit
- Found by: A follow-up of suspected bugs.
- Symptom: The run ends half done, with a warning in the server's log. Drop the two kinds of table in separate statements, the temporary ones first.
- Cause: The checkpoint has the session's settings from before the statement, which list the temporary tables. `can_export_committed_session` refuses a statement that changes them, or that runs under `LOCK TABLES`.
- Fix: The schema change gives the commit hook its new list of temporary tables, and the checkpoint's settings get that list. This also covers the tables that a committing statement's functions create or drop. The stored format is the same. A commit under `LOCK TABLES` still cannot be continued, as the manual states.
- Test: In `tests/integration/test_program_recovery.py`, `test_moved_event_continues_after_a_commit_that_drops_a_temporary_table` and `test_moved_event_has_the_temporary_tables_of_its_last_commit`
- Cost: Such a commit writes the run's settings again.
