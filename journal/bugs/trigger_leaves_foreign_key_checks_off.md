# A trigger left `foreign_key_checks` off

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/trigger_leaves_foreign_key_checks_off.sql`
- Found by: The independent check of `c7f2cd31`.
- Symptom: Later statements stored orphans and skipped cascades.
- Cause: The exit of a program restored no variable but `sql_mode`.
- Fix: Each exit restores the variables that MariaDB restores (`programs/saved_variables.cpp`), also after an
  error.
- Test: `tests/differential/test_program_variables.py`
- Cost: None.
