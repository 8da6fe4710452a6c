# `SET NAMES` in a procedure changed its caller's character set

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/set_names_in_procedure_changes_callers_character_set.sql`
- Found by: The independent check of `c7f2cd31`.
- Symptom: Later statements stored doubly encoded text.
- Cause: The exit of a program restored no variable but `sql_mode`.
- Fix: Each exit restores the variables that MariaDB restores, and the saved values move with the call.
- Test: `tests/differential/test_program_variables.py`,
  `tests/integration/test_program_recovery.py::test_call_restores_variables_on_its_new_owner`
- Cost: The state of a call that assigns system variables has one more field.
