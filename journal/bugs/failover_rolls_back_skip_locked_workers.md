# A failover rolled back workers that had used SKIP LOCKED

- Status: fixed
- Kind: promise
- Reproducer: `sessions/failover_rolls_back_skip_locked_workers.py`
- Found by: the independent check of client histories
- Symptom: Most of six workers got error 1213.
- Cause: A replay locked a row that the statement had skipped, since its holder had not been replayed yet.
- Fix: The hashes of up to 1,024 skipped keys are recorded inputs.
- Test: `tests/integration/test_replay_evidence.py::test_replay_skips_the_same_locked_rows`
- Cost: 8 bytes in the trace for each skipped key.
