# A move from release 0.4.0 ends a dump's snapshot of MyISAM tables

- Status: fixed
- Kind: wrong answer
- Reproducer: `upgrade_move_makes_myisam_dump_inconsistent.py`
- Found by: An independent check of `765db83a`.
- Symptom: `mariadb-dump --single-transaction` succeeds with half of a transaction. No release had this bug.
- Cause: The release exports no flag for `WITH CONSISTENT SNAPSHOT`, and its absence meant that there was none.
- Fix: The flag is negated, so a transaction that has moved from the release keeps its snapshot for the queries of all engines.
- Test: `tests/upgrade/test_rolling_upgrade.py::test_explicit_snapshot_covers_myisam_tables_after_a_move_to_an_upgraded_server`
- Cost: 3 bytes in a session's exported progress.
