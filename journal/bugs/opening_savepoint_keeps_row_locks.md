# A rollback to a transaction's opening savepoint keeps its row locks

- Status: open
- Kind: hang
- Reproducer: none
- Found by: a comparison with MariaDB
- Symptom: Other sessions wait until the transaction ends. MariaDB releases the locks if the savepoint precedes every use of a table.
- Cause: A partial rollback releases no row lock.
- Fix: Not attempted. A replay's evidence and a move's export both assume that row locks and the snapshot last until the transaction ends.
- Test: `tests/integration/test_open_locking_bugs.py::test_rollback_to_opening_savepoint_releases_row_locks`
- Cost: None.
