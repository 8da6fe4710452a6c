# One damaged block in each copy stopped the whole account

- Status: fixed
- Kind: hang
- Reproducer: `storage/known_one_damaged_block_per_copy_stops_account.py`
- Found by: the independent storage check
- Symptom: After both copies had found their damage, a table that was intact on both could not be read.
- Cause: Any damaged block quarantined its copy, also the last one.
- Fix: In a cluster with two copies, only an owner that has a standby is quarantined. Any other copy that opens records
  the damage and keeps its role until an intact copy exists. Exempting only owners without a standby was too narrow:
  `verify` reads both copies at once. `restore` rebuilds the account from a snapshot and the change logs.
- Test: `tests/integration/test_damaged_backups.py::test_account_serves_intact_tables_if_both_copies_are_damaged`
- Cost: Such an account gets no new standby and no compactions until it is restored.
