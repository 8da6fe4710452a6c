# A failed MANIFEST sync followed by a crash silently lost rows

- Status: fixed
- Kind: loss
- Reproducer: `storage/failed_manifest_sync_then_crash_loses_rows.py`
- Found by: the independent storage check
- Symptom: One device write failed, the server was killed, and the page was evicted after the restart. 100 of 300 rows
  were gone.
- Cause: Recovery read the record from the page cache and skipped its redo. The next flush read the MANIFEST from the
  disk, which lacked the record.
- Fix: The next flush now starts from the `ManifestCache`, so it makes durable exactly what recovery saw. The WAL is
  kept until that flush succeeds.
- Test: `tests/unit/engine/file_damage_test.cpp::OpenEngineRewritesADamagedManifestOrCurrentFile`
- Cost: None.
- Stored data: A copy that lost rows this way fails `verify`. Unless the other copy passes, restore the account from a
  snapshot and its change logs.
