# One failed stat() quarantined an intact account

- Status: fixed
- Kind: hang
- Reproducer: `storage/one_failed_stat_quarantines_intact_account.py`
- Found by: the independent storage check
- Symptom: A single EIO while the account opened left it quarantined, also across restarts.
- Cause: RocksDB reports every failure of `GetFileSize` as corruption, and the adapter did not count that error.
- Fix: The adapter counts every error but ENOENT of `GetFileSize`, `GetChildren` and `FileExists`, so the open fails
  with an I/O error and is repeated.
- Test: `tests/unit/engine/file_damage_test.cpp::FailedReadDuringAnOpenIsNotDamage`
- Cost: None.
