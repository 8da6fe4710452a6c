# `verify` and `snapshot create` accepted a copy that could never be opened again

- Status: fixed
- Kind: wrong answer
- Reproducer: `storage/verify_misses_damaged_manifest.py`
- Found by: the independent storage check
- Symptom: With one flipped bit in the MANIFEST of an open account, both exited with 0. After a restart the account was
  quarantined, and the snapshot did not restore.
- Cause: Verification read only SST files, and a snapshot copied the MANIFEST unchecked.
- Fix: Verification rewrites a MANIFEST or CURRENT that differs from the `ManifestCache`, and snapshots are written from
  the cache.
- Test: `tests/unit/engine/file_damage_test.cpp::SnapshotDoesNotInheritADamagedManifest`
- Cost: None.
