# An erasure missed a standby that was restarting

- Status: fixed
- Kind: promise
- Reproducer: `erasure_misses_restarting_standby.py`
- Found by: The independent check of `6ef244d5`; 0.4.0 has the bug too.
- Symptom: `log discard --archive` succeeded without a warning, and the history was readable again after a move to that standby.
- Cause: The command called only the record's standbys. A removed standby is a candidate, and returns with its change logs.
- Fix: The command waits up to 30 s until the record names no candidate, predecessor or witness. It reads the record again at its end,
  and fails unless it has erased every copy that the record names. A retired copy is deleted when its server returns.
- Test: `tests/integration/test_archived_history.py::test_erasure_reaches_a_standby_that_restarts`
- Cost: While a standby is down and cannot be replaced, the command erases the other copies, fails, and must be repeated.
