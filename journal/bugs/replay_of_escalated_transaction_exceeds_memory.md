# A replay mishandled a transaction whose locks had escalated

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of the core
- Symptom: After a failover, an insert of 400,000 rows with 10 indexes got error 1213; f901cce commits it. A replay of 1.2 million row locks continued although another session had locked one of its later rows.
- Cause: A replay escalated only at 400,000 locks in one space, so it exceeded the memory limit. After that, it compared no further keys with the lock history.
- Fix: A replay escalates once the account uses half of that limit. The history also records intention locks, which conflict with an escalated lock.
- Test: `tests/unit/txn_transaction/takeover_test.cpp::ReplayEscalatesWithinTheMemoryLimitAndThenConflictsWithAnyKey`
- Cost: One more entry of the history for each space that a transaction has locked (not measured).
