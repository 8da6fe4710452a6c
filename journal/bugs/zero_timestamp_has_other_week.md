# The week of a zero `TIMESTAMP` differed in two modes

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: The differential test, seeds 3010379 and 6401042.
- Symptom: `WEEK(GREATEST(t, t), 6)` was 613566757, and is 1 in MariaDB. `YEARWEEK` differed likewise.
- Cause: MariaDB's day count underflows for the zero date, except in modes 3, 6 and 7. Only mode 3 was excepted here.
- Fix: Modes 6 and 7 are too.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[hidden_temporal_operands]`
- Cost: None.
