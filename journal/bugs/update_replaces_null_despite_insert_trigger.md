# A later assignment reads an invalid NULL as the implicit default

- Status: open
- Kind: wrong answer
- Reproducer: Non-strict `UPDATE t SET a = NULL, c = a + 1`, where `a` is `NOT NULL` and `t` has only a `BEFORE INSERT` trigger
- Found by: The independent check of `9c62782a`.
- Symptom: `c` is 1, as without the trigger. MariaDB stores NULL. Release 0.4.0 has the bug too.
- Cause: `RowEditor::load_row` defers invalid NULLs only for `BEFORE UPDATE` triggers; MariaDB does so for either kind.
- Fix: None yet.
- Test: `tests/differential/test_open_program_bugs.py::test_result_equals_mariadbs[update_replaces_null_despite_insert_trigger]`, expected to fail
- Cost: None.
