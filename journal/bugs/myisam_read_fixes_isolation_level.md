# A read of a MyISAM table fixes the isolation level

- Status: open
- Kind: wrong answer
- Reproducer: With `autocommit = 0`: read a MyISAM table, `SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED`, and read an InnoDB table twice.
- Found by: A follow-up of suspected bugs.
- Symptom: The former level applies until the next `COMMIT`. MariaDB starts no transaction for such a read, and so uses the new one. Set the level before the first read.
- Cause: The read opens the transaction, which holds its metadata lock. A transaction's level is fixed when it begins, and travels with moves and replays.
- Fix: Not attempted. Such a read must run outside the transaction, or the level must be able to change until the first use of an InnoDB table, also in a replay on release 0.4.0.
- Test: `tests/differential/test_program_locks.py::test_myisam_read_leaves_the_isolation_level_open`, expected to fail
- Cost: None.
