# An in-place restore issued `AUTO_INCREMENT` values again

- Status: fixed
- Kind: wrong answer
- Reproducer: `operations/in_place_restore_lowers_auto_increment.py`
- Found by: The independent check "operator's tools".
- Symptom: A table that was copied by `ALTER TABLE` and then dropped or renamed came back with its old
  counter.
- Cause: Only the counters of the original space and of the live table of that name were considered.
- Fix: `CounterHistory` follows a table's spaces through the later commits.
- Test: `tests/integration/test_restored_counters.py::test_auto_increment_follows_a_copied_table`
- Cost: None.
