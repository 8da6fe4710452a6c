# Setting `storage.wal_directory` to the directory of the WAL deleted the WAL

- Status: fixed
- Kind: loss
- Reproducer: `storage/wal_directory_inside_old_wal_deletes_wal.py`
- Found by: the independent storage check
- Symptom: The server never started again, with or without the setting.
- Cause: The move removed the whole tree of the old directory, which contained the new one. A move back to the default
  directory had the same fault.
- Fix: A move removes only the WAL's own files. A target inside `accounts/`, `spool/` or `uploads/`, which a start
  cleans, is refused by its resolved path.
- Test: `tests/simulator/tests/wal_location_test.cpp::MovesTheWalIntoItsOwnDirectoryAndBack`
- Cost: None.
