# One damaged byte in the MANIFEST of an open account silently lost rows

- Status: fixed
- Kind: loss
- Reproducer: `storage/damaged_manifest_of_open_account_loses_rows.py`
- Found by: the independent storage check
- Symptom: The MANIFEST lost its last byte while the account was open for reading. After the next flush, 100 of 300 rows
  were gone, beside an intact standby.
- Cause: The first flush opened RocksDB again from the files, without comparing the two states. RocksDB took the last
  record for a torn write and deleted its SST file.
- Fix: The engine reads CURRENT and the MANIFEST once, keeps them in a `ManifestCache`, and adds each record that it
  syncs. RocksDB reopens from that copy, and each flush and `verify` rewrite files that differ from it. A comparison
  before the writable open was rejected: the file can change between the two reads, and it could only quarantine.
- Test: `tests/unit/engine/file_damage_test.cpp::OpenEngineRewritesADamagedManifestOrCurrentFile`
- Cost: Up to 64 KiB for each open account (more beyond 500 SST files), and two small reads for each flush.
- Stored data: A copy that lost rows this way fails `verify`. Unless the other copy passes, restore the account from a
  snapshot and its change logs.
