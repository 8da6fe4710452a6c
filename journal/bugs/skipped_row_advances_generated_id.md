# A skipped row's explicit id changed the next generated id

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: a replay of MariaDB's test statements
- Symptom: `INSERT IGNORE` stored other ids than MariaDB.
- Cause: The generator advanced before the row was stored.
- Fix: It advances only for a stored row.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[write_side_effects]`
- Cost: none
