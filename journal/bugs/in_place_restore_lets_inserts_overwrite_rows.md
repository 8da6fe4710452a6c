# Inserts overwrote rows that an in-place restore had brought back

- Status: fixed
- Kind: loss
- Reproducer: `operations/in_place_restore_lets_inserts_overwrite_rows.py`
- Found by: The independent check of the operator's tools.
- Symptom: After a rolled-back insert, a restore and a restart, new rows reused hidden row ids.
- Cause: The restore skipped a counter whose value in memory sufficed, although no commit had stored it.
- Fix: A restore stores every counter of a database that it changes.
- Test:
  `tests/integration/test_restored_counters.py::test_counters_raised_by_a_rollback_are_stored_with_restored_rows`
- Cost: None.
- Stored data: After an in-place restore of a dropped database, inserts may have overwritten rows of tables
  without a primary key. `verify` then reports a checksum mismatch; restore a copy to the restore's own
  sequence to get the rows.
