# An UPDATE that collects its ids in a variable failed

- Status: fixed
- Kind: promise
- Reproducer: none; see the test
- Found by: the independent client check
- Symptom: `WHERE (SELECT @ids := CONCAT_WS(',', id, @ids))` gave error 1292.
- Cause: The subquery's text was converted to a number with a warning.
- Fix: It is converted like a variable's, without one.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[definition_contexts]`
- Cost: none
