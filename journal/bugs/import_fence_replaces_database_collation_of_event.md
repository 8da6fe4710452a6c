# An import's fence replaces an event's database collation

- Status: open
- Kind: wrong answer
- Reproducer: the test
- Found by: the independent check of `066b1e09` and its successors
- Symptom: If `ALTER DATABASE` has changed the collation since `CREATE EVENT`, the event has the new one after `--cancel` or an interrupted switch. It is the default of the event's string variables.
- Cause: MariaDB's `ALTER EVENT` stores the database's current collation, whatever the session's settings are.
- Fix: None. Keeping it needs `ALTER DATABASE` around the statement, or an update of `mysql.event`, and the import's login may do neither. Declare such variables with `CHARACTER SET` and `COLLATE`.
- Test: `tests/imports/test_events.py::test_cancelled_import_keeps_the_database_collation_of_an_event`
- Cost: None.
