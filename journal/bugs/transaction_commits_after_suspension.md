# A suspended account's data changed after account suspend had returned

- Status: fixed
- Kind: wrong answer
- Reproducer: `sessions/transaction_commits_after_suspension.py`
- Found by: the independent check of the operator's tools
- Symptom: A large `COMMIT` was being staged, and took effect seconds later.
- Cause: The command reported success after 1 s, whether or not the sessions had ended.
- Fix: It waits until they have, and fails after 60 s.
- Test: `tests/integration/test_session_identity.py::test_nothing_commits_after_suspension`
- Cost: The command lasts as long as a commit that has begun.
