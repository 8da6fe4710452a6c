# A join of equally named tables mixed or omitted their columns

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/equal_table_names_in_two_databases_mix_columns.sql`
- Found by: the independent check "public bug reports"
- Symptom: `ROLLUP` returned one table's values for the other's, and `orders.*` expanded one table.
- Cause: Comparisons of names ignored the database.
- Fix: `ROLLUP` and `HAVING` compare it, and a star expands every matching table.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[view_names]`
- Cost: none
