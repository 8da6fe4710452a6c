# Two large imports into one table deadlocked

- Status: fixed
- Kind: wrong answer
- Reproducer: `transactions/lock_escalation_deadlocks_disjoint_inserts.py`
- Found by: interleavings against MariaDB
- Symptom: Two transactions inserted 450,000 disjoint rows each, and one got error 1213.
- Cause: At 400,000 locks each waited for the space lock, which the other's intention lock blocked.
- Fix: A transaction waits for the space lock only if the account's transactions also use over a quarter of their memory limit, and keeps its key locks if that wait would deadlock.
- Test: `tests/unit/txn_transaction/locking_test.cpp::LargeDisjointTransactionsDoNotWaitForEachOther`
- Cost: More memory for locks, within the account's limit.
