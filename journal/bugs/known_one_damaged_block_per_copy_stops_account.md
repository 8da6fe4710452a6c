# One damaged block in each copy stopped the whole account

- Status: fixed
- Kind: hang
- Reproducer: `storage/known_one_damaged_block_per_copy_stops_account.py`
- Found by: the independent storage check
- Symptom: After both copies had found their damage, a table that was intact on both could not be read.
- Cause: Any damaged block quarantined its copy, also the last one.
- Fix: In a cluster with two copies, an owner without a standby records the damage and keeps serving and flushing,
  without compactions. `restore` then rebuilds the account from a snapshot and the change logs. If both copies find
  their damage before the failover, both are still quarantined.
- Test: `tests/unit/txn_store/disk_fault_test.cpp::TheLastCopyServesAndFlushesDespiteADamagedBlock`
- Cost: Such an account gets no new standby and slows down until it is restored.
