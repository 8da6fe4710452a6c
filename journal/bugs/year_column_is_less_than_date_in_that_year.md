# A `YEAR` column was less than a date in the same year

- Status: fixed
- Kind: loss
- Reproducer: `sql/year_column_is_less_than_date_in_that_year.sql`
- Found by: The independent check of clients and SQL.
- Symptom: `DELETE … WHERE expires < CURDATE()` deleted the current year's rows.
- Cause: The year was compared as the date 2024-00-00.
- Fix: Comparisons and `IN` take the year of a constant date. As in MariaDB, `BETWEEN`, `CASE` and comparisons
  of two columns do not.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[temporal_limits]`
- Cost: None.
- Stored data: The change log has the deleted rows.
