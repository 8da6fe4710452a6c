# Rows of an earlier release can violate checks and generated columns whose functions were corrected

- Status: open
- Kind: promise
- Reproducer: `sql/upgrade_changes_results_of_stored_expressions.py`
- Found by: The independent check of the SQL fixes.
- Symptom: `STORED` and indexed generated columns keep their former values until `account repair` or `REPAIR TABLE`, which fail with error 1062
  if two corrected values are duplicates. An `UPDATE` can also give 1062. `CHECK TABLE` reports the rows.
- Cause: `JSON_CONTAINS`, `LOWER`, `DATE_FORMAT` and conversions of `BIT` and `FLOAT` give MariaDB's results since 0.3.0.
  So do a `DOUBLE` read as a time, `EXTRACT`, and `FLOAT(M,D)` in `IN` and `BETWEEN` since 0.4.0.
- Fix: Partial. `account repair` [migrates an account](../schema-semantics.md#migrating-stored-expressions); a migration at first use
  was [undone](table_migration_overwrites_correct_stored_values.md). A row whose corrected value
  does not fit keeps its former one, since MariaDB would have refused the row and no value is right. No design can store two equal values
  under a unique key without dropping a row, so that table stays as it is, and `CHECK TABLE` names it. An `UPDATE` that leaves an expression's inputs unchanged no longer gives error 4025 or 1406, and
  existing volatile columns are exempt from the new validation. Readers now compute the unindexed `VIRTUAL` columns that 0.3.0 or earlier
  may have stored differently, which changes no stored value. A first attempt (cf3c185) was undone, because an `UPDATE` then read their new values, `ZEROFILL` was lost,
  and another `sql_mode` failed the read; [those causes are fixed](recomputed_virtual_column_is_no_column.md). The other values are keys, or were
  declared to be stored, so only a write can correct them. Recomputing rows unasked [broke foreign
  keys](recomputed_column_breaks_foreign_key.md). Keeping each function's former result for old tables was rejected: it would store more wrong values.
  [Alterations that MariaDB runs in place](table_copy_recomputes_stored_columns.md) now keep such `STORED` values and
  skip such checks. Widening a column recomputes it.
- Test: `tests/integration/test_account_repair.py`, `tests/integration/test_former_results.py`; for the rest,
  `test_values_are_current_without_a_repair` on a `STORED` column, which is expected to fail
- Cost: Each read of such a `VIRTUAL` column evaluates its expression, also after a repair.
