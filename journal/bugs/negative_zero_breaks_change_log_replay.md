# Negating an indexed zero broke the change log's replay

- Status: fixed
- Kind: promise
- Reproducer: `sql/negative_zero_breaks_change_log_replay.py`
- Found by: The independent check "transactions and DDL".
- Symptom: `CHECK TABLE` reported corruption, and after the next update `verify` failed for good.
- Cause: -0.0 and 0.0 counted as identical but have different bytes, so the row changed and its index entry
  did not.
- Fix: Columns store zero without a sign, and `are_identical` compares the sign for rows that already have
  one.
- Test: `tests/integration/test_floating_point.py::test_negated_zero_keeps_index_and_change_log_exact`
- Cost: None.
- Stored data: `CHECK TABLE` finds an index entry that a negated zero left stale, and `REPAIR TABLE` rebuilds
  it.
