# A replay locked another row, and overwrote a committed update

- Status: fixed
- Kind: loss
- Reproducer: `sessions/replay_locks_other_row_and_loses_update.py`
- Found by: the independent check of the session fixes
- Symptom: Under `READ COMMITTED`, a replayed `SELECT 1 ... LIMIT 1 FOR UPDATE` locked a newer row, and the
  transaction went on as if it held the first.
- Cause: The first hash of rows omitted the locks of writing statements, and all locks after an insert into a table
  without a primary key.
- Fix: It covers the key and value of every locked row, except the transaction's own rows after such an insert.
- Test: `tests/integration/test_replay_evidence.py::test_replay_that_selects_other_rows_is_rolled_back`
- Cost: Each row that a transaction locks is hashed.
