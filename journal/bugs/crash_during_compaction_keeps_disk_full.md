# After a crash during a compaction, other accounts' commits were refused

- Status: fixed
- Kind: hang
- Reproducer: `storage/crash_during_compaction_keeps_disk_full.py`
- Found by: the independent storage check
- Symptom: The unfinished output kept the free space below the margin after the restart.
- Cause: Only a flush of the same account removed such files, and the margin refused the commit that would cause one.
- Fix: After a start, a background task compares each copy's SST files with their recorded size, and opens those that
  differ for writing. That makes the MANIFEST durable before any file is deleted.
- Test: `tests/unit/txn_store/compaction_test.cpp::StartRemovesTheOutputOfAnInterruptedCompaction`
- Cost: One directory listing for each copy after a start.
