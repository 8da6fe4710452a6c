# An import's fence replaces an event's database collation

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: the independent check of `066b1e09` and its successors
- Symptom: If `ALTER DATABASE` has changed the collation since `CREATE EVENT`, the event has the new one after `--cancel` or an interrupted switch. It is the default of the event's string variables.
- Cause: MariaDB's `ALTER EVENT` stores the database's current collation, whatever the session's settings are.
- Fix: An enabled event with an outdated collation and a string variable without a character set is a blocker. Restoring the collation would need `ALTER DATABASE` or an update of `mysql.event`. The import's login may do neither, and the event could run between `ENABLE` and that update.
- Test: `tests/imports/test_events.py::test_event_whose_variables_the_fence_would_change_is_a_blocker`. It replaces an expected failure that required an unchanged `database_collation` of an event without variables.
- Cost: The operator must declare those variables' character set. Any other event still shows the new `database_collation` after `--cancel`.
