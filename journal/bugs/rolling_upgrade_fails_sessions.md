# A move from an f901cce owner closed sessions after an earlier suspension

- Status: fixed
- Kind: promise
- Reproducer: `sessions/rolling_upgrade_fails_sessions.py`
- Found by: the independent check of the session fixes
- Symptom: Connections closed in the move. Also, a crash of an old owner gives error 1213 to transactions that have
  written.
- Cause: An old owner exports no session generation, and its traces lack the hash of the written rows.
- Fix: A state without a generation adopts the account's. The error 1213 is correct: a replay continues only on
  evidence, and without it a replayed `DELETE` can remove another client's row. An orderly restart replays nothing. Ten
  rolling upgrades of three servers, under about 46,000 operations of stateful sessions at a gateway, lost nothing and
  caused no error.
- Test: `tests/upgrade/test_rolling_upgrade.py`, which
  needs `OLD_TENANTDB`
- Cost: None.
