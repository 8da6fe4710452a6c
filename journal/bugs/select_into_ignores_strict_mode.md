# `SELECT … INTO` ignores strict mode in its expressions

- Status: fixed
- Kind: wrong answer
- Reproducer: `SELECT 1 / 0 INTO v` in a strict procedure
- Found by: A follow-up of suspected bugs.
- Symptom: The variable is NULL. MariaDB gives error 1365.
- Cause: Only the conversion to the variable's type was strict.
- Fix: An output for a program's variable is evaluated strictly, as in `SET`.
- Test: `tests/differential/test_program_cases.py::test_case[select_into]`
- Cost: None.
