# Rows of an earlier release can violate checks and generated columns whose functions were corrected

- Status: fixed, except where two corrected values would be duplicates or break a foreign key
- Kind: promise
- Reproducer: `sql/upgrade_changes_results_of_stored_expressions.py`
- Found by: The independent check of the SQL fixes.
- Symptom: Generated columns kept their former values until `account repair` or `REPAIR TABLE`, which failed for the whole table with error 1406
  if one corrected value did not fit.
- Cause: `JSON_CONTAINS`, `LOWER`, `DATE_FORMAT` and conversions of `BIT` and `FLOAT` give MariaDB's results since 0.3.0.
  So do a `DOUBLE` read as a time, `EXTRACT`, and `FLOAT(M,D)` in `IN` and `BETWEEN` since 0.4.0.
- Fix: The owner [migrates each table](../schema-semantics.md#migrating-stored-expressions) when a statement first uses it. A row whose corrected value
  does not fit keeps its former one, since MariaDB would have refused the row and no value is right. No design can store two equal values
  under a unique key without dropping a row, so that table stays as it is, and the log and `CHECK TABLE` name it. An `UPDATE` that leaves an expression's inputs unchanged no longer gives error 4025 or 1406, and
  existing volatile columns are exempt from the new validation. Computing unindexed `VIRTUAL` columns for each reader
  (cf3c185) was undone: the independent check found that an `UPDATE` then read their new values, `ZEROFILL` was lost,
  and another `sql_mode` failed the read. Recomputing rows unasked [broke foreign
  keys](recomputed_column_breaks_foreign_key.md). Keeping each function's former result for old tables was rejected: it would store more wrong values.
  [Alterations that MariaDB runs in place](table_copy_recomputes_stored_columns.md) now keep such `STORED` values and
  skip such checks. Widening a column recomputes it.
  A date that is NULL stays so if its new value has a zero part, since the writer's `sql_mode` decides that.
- Test: `tests/integration/test_account_repair.py`, `tests/integration/test_former_results.py`
- Cost: One scan of each table that has a generated column from an earlier release, and one copy if a value differs.
