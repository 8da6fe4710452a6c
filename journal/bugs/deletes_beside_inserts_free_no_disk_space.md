# Deleting large rows freed no disk space while small rows were inserted

- Status: fixed
- Kind: promise
- Reproducer: `storage/deletes_beside_inserts_free_no_disk_space.py`
- Found by: the independent storage check
- Symptom: 100 MiB of SST files held 3 KB of rows, 15 flushes after the deletes.
- Cause: Only a file in which over a quarter of the entries were tombstones could start a reclaiming compaction.
- Fix: Any file above the last level can now, which also covers large values that were overwritten. Files without many
  tombstones are taken from the bottom, so that a flush does not rewrite every level.
- Test: `tests/unit/txn_store/compaction_test.cpp::ReclaimsADeletedRowAmongManyInsertedOnes`
- Cost: An account that overwrites a tenth of its bytes between flushes compacts after each flush, instead of each
  fourth.
