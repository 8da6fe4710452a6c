# A read-only transaction got error 1213 because its replay chose another plan

- Status: fixed
- Kind: promise
- Reproducer: `sessions/replay_fails_on_other_plan.py`
- Found by: the independent check of clients and connectors
- Symptom: After a failover, rows without `ORDER BY` came in another order.
- Cause: The optimizer's estimates differ between copies, and over time.
- Fix: A statement's first 1,024 estimates are recorded inputs.
- Test: `tests/integration/test_replay_evidence.py::test_replay_uses_the_same_plan`
- Cost: 8 bytes in the trace for each estimate.
