# One failed read of a new SST file ended the server

- Status: fixed
- Kind: crash
- Reproducer: `storage/known_failed_read_of_new_sst_stops_server.py`
- Found by: the independent storage check
- Symptom: A single EIO during a flush's ingestion ended the process.
- Cause: RocksDB 7.8 dereferences an invalid iterator if it cannot read the last key of a file that it ingests, so the
  adapter ended the process first.
- Fix: The engine reads the first and the last key itself. When RocksDB then opens the file, the adapter loads those
  byte ranges, so only the open can fail. That also finds a damaged block there.
- Test: `tests/unit/engine/file_damage_test.cpp::FailedReadOfANewSstFileFailsOnlyItsFlush`
- Cost: The index, the filter and two blocks of each new SST file are read once more.
