# Unrelated alterations changed STORED values, or failed on existing checks

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: The independent check of clients and SQL.
- Symptom: `AUTO_INCREMENT = 1` or an added column, in a session of another time zone, changed a stored
  `DATE(timestamp_column)`. After `ADD … JSON NOT NULL`, such statements gave error 4025.
- Cause: They copy the table, and every copy evaluated all expressions. MariaDB runs them in place.
- Fix: Where MariaDB would not copy, `keep_changed_expressions` leaves out the `STORED` expressions and checks whose
  text, rules and inputs are unchanged. [Other differences remain](alteration_evaluates_other_expressions.md).
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[copy_keeps_results]`
- Cost: None.
- Stored data: Restore a copy as of before the alteration, and compare.
