# Without autocommit, creating or dropping a temporary table started a transaction

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: an independent check of sessions
- Symptom: A following `SET TRANSACTION` got error 1568. MariaDB accepts it.
- Cause: Every use of the session's temporary tables began the transaction, although `ROLLBACK` undoes no definition.
- Fix: Outside a transaction, `CREATE TEMPORARY TABLE` without a query and `DROP TEMPORARY TABLE` begin none. `PREPARE` was suspected too, but began none in 17 forms. `SAVEPOINT`, and a read of a MyISAM table or of a view without tables, still begin one, unlike in MariaDB.
- Test: `tests/integration/queries/temporary_definitions_without_autocommit.sql`
- Cost: None.
