# In a rolling upgrade, a failover gave a transaction a newer snapshot

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: the independent check of the last fixes
- Symptom: A transaction began with `SELECT … WHERE 1 = 0`. After a standby of f901cce had taken over, it read later commits without an error. No release has it.
- Cause: A regression of [discarding unused snapshots](impossible_where_takes_snapshot.md). The first statement's inputs named no snapshot, so f901cce took a current one and kept it.
- Fix: They name a sequence in the future, which f901cce refuses to restore.
- Test: `tests/upgrade/test_rolling_upgrade.py::test_transactions_survive_a_failover_between_versions`
- Cost: Such a transaction gets error 1213 if it fails over to f901cce.
