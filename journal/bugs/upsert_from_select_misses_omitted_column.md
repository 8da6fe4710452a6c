# `INSERT … SELECT … ON DUPLICATE KEY UPDATE` misses error 1364

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: a follow-up of suspected bugs
- Symptom: In strict mode, the column list omits a `NOT NULL` column without a default, and the `UPDATE` clause assigns it. New rows get the type's implicit default, such as 0. MariaDB gives error 1364.
- Cause: `report_missing_defaults` exempted the columns of the `UPDATE` clause for every insert, and MariaDB only for listed rows.
- Fix: A query's rows get no exemption.
- Test: `tests/differential/test_program_cases.py::test_case[omitted_columns]`
- Cost: None.
