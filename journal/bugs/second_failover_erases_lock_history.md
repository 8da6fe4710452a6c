# A second failover erased the evidence against a late replay

- Status: fixed
- Kind: promise
- Reproducer: none
- Found by: reading the code
- Symptom: A gateway stayed paused or cut off through two failovers. Between them another session took a lock of its open transaction, and left the row unchanged. The transaction continued without error 1213. Row versions and commit receipts were still checked, so the stored rows are those of a serial order.
- Cause: The lock history is only in the owner's memory, and an empty one counted as proof. Closing an idle account drops it too.
- Fix: Before a statement that has locked rows replies, a receipt records every transaction that was aborted: all earlier ones when the account opens, and each that a deadlock or a lost link ends. If no commit has stored it, a commit without changes does. A replay fails if such a receipt precedes the owner's lock history. A first version only flagged the list of all losses, which stands for every transaction after 256 rollbacks, so one disconnect failed all later replays. Counting takeovers in the directory was rejected: it misses idle closes, and blames owners that never ran a statement. [A full disk](full_disk_omits_abort_receipt.md) needed a further fix.
- Test: `tests/integration/test_replay_locks.py::test_lock_history_outlasts_a_change_of_owner`, `test_replay_after_two_restarts_depends_on_locks_between_them`
- Cost: At most one commit for each opening of an account and each abort. A replay that missed a whole period of ownership gets error 1213 if any row was locked in it. After an abort, a replay with locks reads all receipts since its last statement, about 1 s for a million commits, and gets that error too if [retention has removed them](trimmed_change_log_fails_replay.md).
