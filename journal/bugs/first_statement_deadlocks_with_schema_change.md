# A lone `SELECT` could get error 1213 beside `RENAME TABLE`

- Status: fixed
- Kind: wrong answer
- Reproducer: none
- Found by: reading the code
- Symptom: A statement on several tables failed when it closed a cycle with a swap of them.
- Cause: It kept the tables that it had opened while it waited for the next.
- Fix: If its transaction has no earlier locks, it releases them, waits, and opens the tables again, as MariaDB does. `LOCK TABLES`, which failed likewise in a stress run, does the same.
- Test: `tests/integration/test_metadata_locking.py::test_first_statement_gives_way_to_a_schema_change`
- Cost: None.
