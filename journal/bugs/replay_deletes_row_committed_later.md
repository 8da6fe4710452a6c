# A replayed DELETE removed another client's committed row

- Status: fixed
- Kind: loss
- Reproducer: `sessions/replay_deletes_row_committed_later.py`
- Found by: the independent check of client histories
- Symptom: After a failover, a `READ COMMITTED` `DELETE ... ORDER BY ... LIMIT 1` deleted a row that was committed
  after its reply.
- Cause: A replay compared only the replies, and that of a write holds only a count.
- Fix: Each trace has a hash of the rows that the statement locked or wrote, and of the variables that it assigned.
  Hashing all written keys was rejected, since a table without a primary key gets other hidden keys in a replay.
- Test: `tests/integration/test_replay_evidence.py::test_replay_that_selects_other_rows_is_rolled_back`
- Cost: A late replay of `SET n = n + 1` on a row that another commit has changed now gets error 1213, and so does
  the replay of a write that an earlier release has traced. Written rows are hashed once more.
- Stored data: The change log's before images hold any row that a replay removed.
