# A read of a MyISAM table fixes the isolation level

- Status: fixed
- Kind: wrong answer
- Reproducer: With `autocommit = 0`: read a MyISAM table, `SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED`, and read an InnoDB table twice.
- Found by: A follow-up of suspected bugs.
- Symptom: The former level applies until the next `COMMIT`. MariaDB starts no transaction for such a read, and so uses the new one. Set the level before the first read.
- Cause: The read opens the transaction, which holds its metadata lock. A transaction's level is fixed when it begins, and travels with moves and replays.
- Fix: A query that only reads MyISAM and `MEMORY` tables, without a locking clause or a stored function, runs as a single statement unless a transaction is open. As in MariaDB, it then keeps no metadata lock and leaves `SET TRANSACTION` pending, whereas an Aria table begins the transaction. The statement's record has the decision, so the replay of a statement of release 0.4.0 begins the transaction as its original did. Writes, locking reads, stored functions and the subqueries of `SET` and conditions still begin one, unlike in MariaDB: their row locks and changes are transactional here, or a later part of the statement may use InnoDB.
- Test: In `tests/differential/test_program_locks.py`, `test_myisam_read_leaves_the_isolation_level_open` and `test_read_begins_a_transaction_as_in_mariadb`. In `tests/integration/test_statement_snapshots.py`, `test_result_outside_the_transaction_continues` and `test_replay_of_a_call_that_begins_its_transaction_after_a_read`.
- Cost: DDL no longer waits for the `COMMIT` of a session that has only read such tables.
