# An open account became empty when its CURRENT file disappeared

- Status: fixed
- Kind: loss
- Reproducer: `storage/missing_current_file_empties_open_account.py`
- Found by: the independent storage check
- Symptom: After the next flush, the owner served an empty database, and logins got error 1045.
- Cause: The writable open found no CURRENT and created a new database.
- Fix: The engine reads CURRENT and the MANIFEST once, keeps them in a `ManifestCache`, and adds each record that it
  syncs. RocksDB reopens from that copy, and each flush and `verify` rewrite files that differ from it.
- Test: `tests/unit/engine/file_damage_test.cpp::OpenEngineRewritesADamagedManifestOrCurrentFile`
- Cost: None.
- Stored data: A copy that lost rows this way fails `verify`. Unless the other copy passes, restore the account from a
  snapshot and its change logs.
