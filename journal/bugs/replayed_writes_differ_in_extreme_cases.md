# Four extreme cases stored other rows or values than MariaDB

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: The replay of MariaDB's test statements.
- Symptom: `DELETE IGNORE` completed a self-referencing cascade over 15 rows that MariaDB abandons. A quotient by
  date arithmetic on a string, and a literal of 80 digits in `CREATE TABLE … SELECT`, had other scales. Widening an
  `AUTO_INCREMENT` column that holds NULL gave error 1265, where MariaDB stores 0.
- Cause: Each has its own.
- Fix: The cascade [counts the rows that are being deleted](cascades_run_in_other_order.md), and `IGNORE` skips a
  row whose cascade is too deep. The others follow MariaDB's rules. [Some
  counts](replace_counts_identical_row_twice.md) and [nested forms](nested_extreme_scales_differ.md) still differ.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[cascade_order]`, `[extreme_scales]`,
  `[auto_increment_null_copy]`
- Cost: None.
