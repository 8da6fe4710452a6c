# A lost reply to a `COMMIT` without writes can give error 1213

- Status: open
- Kind: promise
- Reproducer: the test
- Found by: an independent check
- Symptom: A transaction has locked rows but changed none, as with `SELECT … FOR UPDATE` or `UPDATE t SET n = n`. A reset of the gateway's connection loses the reply to its `COMMIT`, or to a `BEGIN` that commits it, and another session then changes such a row.
  The client gets error 1213. No data is affected, since this transaction's commit and rollback have the same effect. Plain reads and `ROLLBACK` succeed.
- Cause: Such a commit writes no record, so the resumption finds neither the transaction nor a receipt. It replays the transaction, which meets the other session's commit.
- Fix: None was built. A receipt would cost each such commit a replicated write. Alternatively the gateway could confirm the `COMMIT` of any transaction without writes, but it cannot tell that from one whose locks an abort or a failover released before the `COMMIT` arrived.
  An application that relies on those locks needs that error. So the owner would have to remember the transactions that it has ended without a record.
- Test: `tests/integration/test_lost_replies.py::test_commit_without_writes_succeeds_after_a_lost_reply[True]`, expected to fail
- Cost: None.
