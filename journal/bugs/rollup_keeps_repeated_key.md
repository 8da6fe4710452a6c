# ROLLUP repeated a detail row as its subtotal

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: the independent client check
- Symptom: `GROUP BY a, alias_of_a WITH ROLLUP` did not set the alias to NULL.
- Cause: Both items read the first key on that column.
- Fix: An item reads the key that names it.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[write_side_effects]`
- Cost: none
