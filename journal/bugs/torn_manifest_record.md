# A power loss during a MANIFEST append quarantined an intact copy

- Status: fixed
- Kind: promise
- Reproducer: none
- Found by: the simulator, and CI
- Symptom: With a lost sector inside the last record, RocksDB reported a checksum mismatch. The unreleased fix for this
  came with `EngineTest.TornManifestRecordUndoesOnlyItsFlush`, which failed in about 1 of 12 runs: `Engine::open` did
  not report its damage.
- Cause: The test took the old file size for the offset of the next record, which is wrong when fewer than 7 bytes of a
  32 KiB block remain; compactions made that offset vary. In every traced failure it lay in that padding, so the test
  read checksum bytes as a length, extended the file with zeros, and put its damage after them. RocksDB silently skips
  the rest of a block after a header of zeros, and so could also skip records in the middle of a MANIFEST.
- Fix: The engine checks each record itself and ends the MANIFEST at the first invalid one, so RocksDB always gets a
  prefix. Telling a torn record from a damaged one by its bytes, as the unreleased fix did, is a guess. The store
  decides instead: it redoes the rest from the WAL, or quarantines a copy that is behind its checkpoint.
- Test: `tests/unit/engine/file_damage_test.cpp::ManifestCutOrDamagedAtAnyByteGivesAWholeFlushOrAnError`
- Cost: None.
