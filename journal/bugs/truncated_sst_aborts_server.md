# A scan of a truncated SST file aborted the server

- Status: fixed
- Kind: crash
- Reproducer: `storage/truncated_sst_aborts_server.py`
- Found by: the independent storage check
- Symptom: One SST file of an open account was truncated at an unaligned size, and a SELECT ended the process.
- Cause: The file system adapter passed a short read on as a success, which fails an assertion in RocksDB's read-ahead.
- Fix: A read that ends before the size that the file had when it was opened is reported as damage.
- Test: `tests/unit/engine/file_damage_test.cpp::ScanOfATruncatedSstFileFails`
- Cost: None.
