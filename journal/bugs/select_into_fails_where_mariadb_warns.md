# `SELECT … INTO` fails where MariaDB only warns

- Status: fixed
- Kind: other
- Reproducer: `select_into_fails_where_mariadb_warns.sql`
- Found by: An independent check of `f51ed5b6`.
- Symptom: Error 1365 or 1292 in a strict program. No release had this bug.
- Cause: Every output was strict, also where MariaDB evaluates it before the assignment or never: beside an aggregate, in a sorted temporary table, in a constant row's condition, and in the outputs of `EXISTS`.
- Fix: `output_timing.cpp` exempts those outputs. [Some shapes still differ](select_into_depends_on_mariadbs_plan.md).
- Test: `tests/differential/test_program_cases.py::test_case[select_into]`
- Cost: None.
