# Open accounts used up the file descriptors, and all commits hung

- Status: fixed
- Kind: hang
- Reproducer: `storage/open_accounts_exhaust_descriptors_and_hang_wal.py`
- Found by: the independent storage check
- Symptom: With 400 active accounts under a limit of 1,024, no write got a reply.
- Cause: Engines could take the last descriptors, and the WAL waited for one.
- Fix: Opens and flushes are refused before the last descriptors are used, so the WAL and checkpoints always have some.
  The flush before a close still runs.
- Test: `tests/unit/txn_store/disk_fault_test.cpp::TheLastDescriptorsAreKeptForTheWalAndCheckpoints`
- Cost: One `poll` call for each open and flush.
