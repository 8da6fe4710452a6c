# After a lock wait, a transaction did not see the previous holder's commit

- Status: fixed
- Kind: wrong answer
- Reproducer: `transactions/lock_wait_misses_holders_commit.py`
- Found by: the independent check of clients and connectors
- Symptom: Two clients locked a wallet, summed its withdrawals and inserted one. Most wallets were overdrawn.
- Cause: That of `row_lock_released_before_commit_is_visible`.
- Fix: The same. It covers shared and exclusive key locks, inserts after gap locks, and locks on whole spaces.
- Test: `tests/unit/txn_transaction/early_release_test.cpp::KeyLockFollowsTheCommitOfItsPreviousHolder`
- Cost: None beyond that fix.
- Stored data: Applications that guard rows with a lock on another row may have lost updates or broken their own invariants. Only the application can detect that; the change log holds every overwritten value.
