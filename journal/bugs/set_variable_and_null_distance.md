# `FIND_IN_SET` of a `SET` variable, and `LAG` with a NULL distance

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: A follow-up of suspected bugs.
- Symptom: `FIND_IN_SET('c', v)` gives the member's index in the type, and MariaDB that in the value. `LAG(x, NULL)` is NULL, and in MariaDB `x`.
- Cause: The rule for `SET` columns applied to every expression of that type. A NULL distance ended the evaluation.
- Fix: Variables and functions are searched as text, and a NULL distance is 0.
- Test: `tests/differential/test_program_cases.py::test_case[constant_variables]`
- Cost: None.
