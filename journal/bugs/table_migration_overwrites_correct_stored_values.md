# A table's first use after an upgrade overwrote correct generated values

- Status: fixed
- Kind: loss
- Reproducer: `table_migration_overwrites_correct_stored_values.py`, `table_migration_blocks_reads_and_aborts_transaction.py`
- Found by: The independent check of `6ef244d5`. In 0.4.0, only `REPAIR TABLE` and `account repair` overwrite such values.
- Symptom: A datetime computed from a time got the day of the upgrade, and a value written under `TRADITIONAL` got the default mode's result.
  A first use in a transaction also blocked the table's readers for 5 s, or caused error 1213.
- Cause: The owner ran `REPAIR TABLE` unasked, which waited for the transaction that had started it. A repair took every value that
  its own session computed differently for a defect.
- Fix: The automatic migration is removed. A check or repair accepts a value if its evaluation reads the current date, or if one of the 16 combinations
  of the strict and date flags of `sql_mode` yields it. A list of such expressions was rejected, since nearly every date function converts a time.
- Test: `tests/integration/test_account_repair.py`
- Cost: [Stale values](upgrade_changes_results_of_stored_expressions.md) stay until `account repair` again. A stale row is evaluated 17 times,
  and one that also depends on the date is not corrected.
