# A change of type rounded values silently

- Status: fixed
- Kind: loss
- Reproducer: none; see the test
- Found by: the independent client check
- Symptom: `MODIFY amount INT` turned '19.99' into 20 in strict mode. A date became a year, and a double lost
  digits in a short `VARCHAR`.
- Cause: The table copy used the rules of an assignment.
- Fix: The copy reports these losses, which strict mode makes errors.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[write_side_effects]`
- Cost: none
- Stored data: Restore the database as of before the `ALTER TABLE` to recover the values.
