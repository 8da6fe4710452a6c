# A `VIRTUAL` column of a `TIMESTAMP` compared as an expression

- Status: fixed
- Kind: wrong answer
- Reproducer: `created_year YEAR AS (YEAR(created))`, and `WHERE created_year = 1`
- Found by: An attempt at [outdated generated values](upgrade_changes_results_of_stored_expressions.md), which computed every `VIRTUAL` column for its readers.
- Symptom: Queries and writes missed the rows of 2001. Such a column also lost `ZEROFILL`, had other results in `FIND_IN_SET` and beside a double, and did not reject
  an invalid value under `RETURNING`. Its conversions failed strict statements that only read it, and another `sql_mode` gave error 1690.
- Cause: A column that its readers compute was bound as a function, and the rules for columns test the node's kind.
- Fix: It has the kind `kVirtualColumn`, which those rules accept. Its evaluation raises no warning, and an overflow yields the stored value.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[recomputed_column_types]`
- Cost: The stored value is decoded too.
