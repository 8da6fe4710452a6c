# A trigger's cascade into its own table got error 1442

- Status: fixed
- Kind: promise
- Reproducer: `sql/trigger_cascade_into_own_table_is_refused.sql`
- Found by: The independent check of `c7f2cd31`.
- Symptom: A statement that MariaDB runs was refused.
- Cause: Cascades were checked like tables that a statement names.
- Fix: An AFTER trigger may cascade into the table if its statement holds no other row of it: an `INSERT`, or
  a change of one row by a unique key. Other statements still get error 1442, because their scans would not
  see the cascade's changes.
- Test: `tests/differential/test_program_cases.py::test_case[trigger_paths]`
- Cost: None.
