# A repeated `COMMIT` succeeded without its rows after `KILL QUERY`

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: an independent check
- Symptom: `KILL QUERY` raced with `COMMIT`, which got error 1317 in about 0.2% of the attempts and rolled back. A repeated `COMMIT` then succeeded without the rows. MariaDB kept the transaction open.
- Cause: A kill that arrived before the statement was parsed took the path of [a killed `COMMIT` on a new owner](killed_commit_leaves_transaction_open.md), which rolls back.
- Fix: `COMMIT` and `ROLLBACK` ignore such a kill, as they ignore a later one. An error with an open transaction would instead apply the writes twice for a client that repeats the transaction.
- Test: `tests/integration/test_kill.py::test_repeated_commit_keeps_the_rows_after_kill_query`
- Cost: As the first statement after a move or a failover, a killed `COMMIT` still gets error 1317 and rolls back, which that earlier fix requires. A kill that hits a `COMMIT` of a multi-statement command does not stop the later statements.
