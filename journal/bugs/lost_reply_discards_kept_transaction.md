# Some lost replies still cost a session its locks or temporary tables

- Status: open
- Kind: promise
- Reproducer: the test
- Found by: an independent check of [the fix for lost write replies](lost_write_reply_passes_locks_to_waiters.md)
- Symptom: One reset of a gateway's connection gives error 1213. If it loses the reply to `RELEASE SAVEPOINT`, or to an `UPDATE` after a write of 900 kB, a waiter gets the transaction's row locks. If it loses the reply to a `COMMIT` of a transaction that wrote a temporary table, the commit holds, but the session loses its temporary tables. No committed data is lost.
- Cause: `release_savepoint()` raised the transaction's version without an undo point, and `end_statement()` records none after `compact_writes()`. The owner then discards the transaction, whose version differs from the gateway's. The `COMMIT` releases a savepoint of the session transaction, which raises that one's version, and `resume_slot()` restores only the main transaction. This last cause was read from the code, not traced.
- Fix: For two of the three cases. The undo point of `RELEASE SAVEPOINT` holds the released savepoints, which the owner restores before the statement runs again.
  A move does not carry them, and a savepoint that covers temporary tables is not restored.
  - A compaction invalidates the undo point's mark, so after a write it now waits for the next statement. A transaction with temporary tables compacts at once, or an idle session would keep those that it has dropped.
  - The `COMMIT` was not attempted. After it, the session transaction would have to be accepted in its later version, but only once the commit's receipt is found. A wrong choice would keep or undo a temporary table's writes without an error.
- Test: `tests/integration/test_lost_replies.py`, with one expected failure, and `LostSavepointReplyTest` in `tests/unit/mysql_failover`
- Cost: An idle transaction keeps the rows that its last statement has overwritten in memory.
