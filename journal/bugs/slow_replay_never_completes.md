# A replay ran a cancelled query in full

- Status: fixed
- Kind: hang
- Reproducer: `sessions/slow_replay_never_completes.py`
- Found by: the independent check of clients and connectors
- Symptom: After a failover, `COMMIT` hung for 60 s if `KILL QUERY` had stopped a statement of the transaction.
- Cause: A replay ran each statement again, whatever had ended it.
- Fix: Errors 1205, 1317 and 1969 are recorded inputs. A replay restores the snapshot of such a statement and fails
  it at once.
- Test: `tests/integration/test_replay_evidence.py::test_interrupted_statements_are_not_run_again`
- Cost: none
