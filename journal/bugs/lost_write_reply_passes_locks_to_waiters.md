# A write whose reply was lost cost its transaction its locks

- Status: fixed
- Kind: promise
- Reproducer: the tests
- Found by: [the network fault test](../fault-testing.md#error-1213-in-a-move-just-after-a-link-returns)
- Symptom: A transaction got error 1213 in a move 0.3 s after a link had returned. Any reset of a gateway's connection during a write did the same, if another session waited for one of its rows, or if the session held a named lock.
- Cause: The gateway's state preceded the write, so the owner discarded the transaction and replayed it. The waiters got its locks in between.
- Fix: A transaction remembers the marks before its last writing statement, also through a move. If the gateway's version is the one before it, the owner undoes that statement, and keeps the other locks. A request with several writes, a partial rollback, or a compaction of the write set still leads to a replay.
- Test: `LostReplyTest` in `tests/unit/mysql_failover`, and `tests/integration/test_session_recovery.py::test_lost_reply_of_a_write_after_a_move_passes_no_lock_to_a_waiter`
- Cost: One optional field in a carried transaction, which release 0.4.0 ignores.
