# A cursor returned a wrong value after a failed write to its file

- Status: fixed
- Kind: wrong answer
- Reproducer: `storage/failed_cursor_write_back_returns_wrong_value.py`
- Found by: the independent storage check
- Symptom: A BLOB of 4 MB came back empty, without an error.
- Cause: The spool file was neither synced nor checksummed.
- Fix: The spool keeps a hash of each block in memory, and a mismatch fails the fetch.
- Test: `tests/integration/test_disk_faults.py::test_cursor_never_returns_changed_bytes_of_its_file`
- Cost: 16 bytes of memory for each block of up to 64 KiB.
