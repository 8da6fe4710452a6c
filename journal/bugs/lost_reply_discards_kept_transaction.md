# Three lost replies still cost a session its locks or temporary tables

- Status: open
- Kind: promise
- Reproducer: the test
- Found by: an independent check of [the fix for lost write replies](lost_write_reply_passes_locks_to_waiters.md)
- Symptom: One reset of a gateway's connection gives error 1213. If it loses the reply to `RELEASE SAVEPOINT`, or to an `UPDATE` after a write of 900 kB, a waiter gets the transaction's row locks. If it loses the reply to a `COMMIT` of a transaction that wrote a temporary table, the commit holds, but the session loses its temporary tables. No committed data is lost.
- Cause: `release_savepoint()` raises the transaction's version without an undo point, and `end_statement()` records none after `compact_writes()`. The owner then discards the transaction, whose version differs from the gateway's. For the `COMMIT`, `may_have_changed_session()` is true, so the kept session transaction is reset.
- Fix: None yet.
- Test: `tests/integration/test_lost_replies.py`, with three expected failures
- Cost: None.
