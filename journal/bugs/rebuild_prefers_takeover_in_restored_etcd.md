# A rebuild preferred a takeover that was written to a restored etcd

- Status: fixed
- Kind: loss
- Reproducer: `rebuild_prefers_takeover_in_restored_etcd.py`
- Found by: the consistency audit
- Symptom: After `snapshot restore`, `directory rebuild` gave the account to a removed standby and exited with 0. 20 of 20
  confirmed rows were missing.
- Cause: The restore check ran again only once a new connection had been opened, and the takeover itself opened it. The
  rebuild took that record for the newest, and compared no logs because its only member was running.
- Fix: Each connection passes the check before it carries a write. A restore ends every connection, so no write reaches a
  restored snapshot. The rebuild also ignores a record in etcd whose owner lacks another owner's commits. If a label holds
  such a record, both may have served, and the account is undecided.
- Test: `tests/integration/test_directory_conflicts.py::test_takeover_is_not_written_to_a_restored_snapshot`,
  `RebuildPlanTest.TakeoverInARestoredDirectoryHidesNoCommit` and `CommitsOfTwoOwnersLeaveItUndecided`
- Cost: Two more etcd requests before each connection's first write.
