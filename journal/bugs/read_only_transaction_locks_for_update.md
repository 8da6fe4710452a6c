# A read-only transaction accepts `SELECT … FOR UPDATE`

- Status: open
- Kind: promise
- Reproducer: none
- Found by: a comparison with MariaDB
- Symptom: It gets the rows and their locks, where MariaDB gives error 1792.
- Cause: Only statements that write are checked.
- Fix: Not attempted.
- Test: `tests/integration/test_open_locking_bugs.py::test_read_only_transaction_refuses_for_update`
- Cost: None.
