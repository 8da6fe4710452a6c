# `INSERT … SELECT … ON DUPLICATE KEY UPDATE` misses error 1364

- Status: open
- Kind: wrong answer
- Reproducer: the test
- Found by: a follow-up of suspected bugs
- Symptom: In strict mode, the column list omits a `NOT NULL` column without a default, and the `UPDATE` clause assigns it. New rows get the type's implicit default, such as 0. MariaDB gives error 1364.
- Cause: Not traced. The error is raised if the `UPDATE` clause does not assign the column.
- Fix: Not attempted.
- Test: `tests/differential/test_open_write_bugs.py::test_write_equals_mariadbs[upsert_from_select_misses_omitted_column]`, expected to fail
- Cost: None.
