# One account's missing change log stopped the commits of all accounts

- Status: fixed
- Kind: hang
- Reproducer: `storage/one_accounts_missing_log_blocks_all_commits.py`
- Found by: the independent storage check
- Symptom: Every checkpoint failed, and at three times the checkpoint size all commits got error 1030.
- Cause: The copy of the unflushed commits to a backlog file started its search inside the missing file. Nothing
  reported the failed flush as damage.
- Fix: The search starts at the first unflushed record, which is in memory. A flush that fails with ENOENT or EIO marks
  the copy as damaged, and recreates missing segments.
- Test: `tests/unit/txn_store/disk_fault_test.cpp::AMissingOrUnusableChangeLogFailsNoCheckpoint`
- Cost: None.
