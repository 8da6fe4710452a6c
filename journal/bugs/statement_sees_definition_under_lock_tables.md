# A statement failed on a definition that another session had locked

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: an independent check
- Symptom: A migration changed a table in several steps under `LOCK TABLES … WRITE`. Other sessions' statements failed at once with error 1054, 1136 or 1356 if the intermediate definition did not fit them. In MariaDB they wait, and succeed. Release 0.4.0 has the bug.
- Cause: A statement is bound before it locks its tables, and the binder's error was final.
- Fix: After any error of the binder, other than those of MariaDB's parser and those for a table's or routine's privileges, resources or an interruption, the statement waits for the metadata locks of the tables that it has resolved, and is bound again if the catalog has changed. It does not keep those locks, so a replay does not wait. Preparing a statement still does not wait. A first version listed five errors, and missed 1191, 1222 and 1267. A second one also waited after seven errors of MariaDB's parser. After a failover it also waited for the reservation of a `RENAME` that waited for the same transaction, because the test for a holder overlooked the lock group's fast-path locks.
- Test: `tests/integration/test_metadata_locking.py::test_statement_waits_for_the_definition_after_lock_tables`, `test_other_binding_errors_wait_for_the_definition_after_lock_tables`, `test_parse_error_does_not_wait_for_lock_tables`, `tests/unit/txn_transaction/transfer_test.cpp::GroupOfAReplayedReaderDoesNotWaitForAReservation`
- Cost: As in MariaDB, a statement with such an error reports it only after the wait.
