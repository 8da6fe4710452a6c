# A later assignment reads an invalid NULL as the implicit default

- Status: fixed
- Kind: wrong answer
- Reproducer: Non-strict `UPDATE t SET a = NULL, c = a + 1`, where `a` is `NOT NULL` and `t` has only a `BEFORE INSERT` trigger
- Found by: The independent check of `9c62782a`.
- Symptom: `c` is 1, as without the trigger. MariaDB stores NULL. Release 0.4.0 has the bug too.
- Cause: `RowEditor::load_row` defers invalid NULLs only for `BEFORE UPDATE` triggers; MariaDB does so for either kind.
- Fix: A `BEFORE INSERT` or `BEFORE UPDATE` trigger defers the NULL checks of both kinds of write.
- Test: `tests/differential/test_program_cases.py::test_case[omitted_columns]`
- Cost: As in MariaDB, a strict insert that omits a `NOT NULL` `ENUM` without a default now gets error 1364 in a table with only a `BEFORE UPDATE` trigger too.
