# A statement failed on a definition that another session had locked

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: an independent check
- Symptom: A migration changed a table in several steps under `LOCK TABLES … WRITE`. Other sessions' statements failed at once with error 1054, 1136 or 1356 if the intermediate definition did not fit them. In MariaDB they wait, and succeed. Release 0.4.0 has the bug.
- Cause: A statement is bound before it locks its tables, and the binder's error was final.
- Fix: After error 1052, 1054, 1136, 1176 or 1356, the statement waits for the metadata locks of the tables that it has resolved, and is bound again if the catalog has changed. It does not keep those locks, so a replay does not wait. Preparing a statement still does not wait.
- Test: `tests/integration/test_metadata_locking.py::test_statement_waits_for_the_definition_after_lock_tables`
- Cost: As in MariaDB, a statement with such an error reports it only after the wait.
