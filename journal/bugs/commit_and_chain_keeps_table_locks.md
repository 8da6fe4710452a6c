# `COMMIT AND CHAIN` kept table locks

- Status: fixed
- Kind: wrong answer
- Reproducer: `transactions/commit_and_chain_keeps_table_locks.sql`
- Found by: the follow-up of cluster leads
- Symptom: Other tables gave error 1100, and `UNLOCK TABLES` committed the new transaction.
- Cause: The chained begin did not unlock, as `BEGIN` does.
- Fix: It does.
- Test: `tests/integration/queries/transaction_scopes.sql`
- Cost: None.
