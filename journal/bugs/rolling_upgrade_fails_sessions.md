# A crash of an f901cce owner rolls back open transactions on an upgraded standby

- Status: open
- Kind: promise
- Reproducer: `sessions/rolling_upgrade_fails_sessions.py`
- Found by: The independent check of the session fixes.
- Symptom: An uncontended `INSERT` gets error 1213. After an earlier suspension, a move from an old owner also
  closed newer connections.
- Cause: An old owner exports no session generation, and its traces lack the hash of the written rows.
- Fix: A state without a generation adopts the account's, which fixes the move; only the reproducer's
  `CASE=generation` covers that. The replay has no evidence, so it still fails.
- Test: `tests/known_bugs/test_known_bugs.py::test_reproducer_passes`
- Cost: None.
