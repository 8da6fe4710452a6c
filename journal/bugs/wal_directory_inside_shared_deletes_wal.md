# A start deleted a WAL below `shared/`

- Status: fixed
- Kind: lost data
- Reproducer: Set `storage.wal_directory` to the data directory's `shared/`, and restart twice.
- Found by: the independent check of `c7f2cd31`
- Symptom: The first start moved the WAL there and deleted it. The next one refused to start, and the unflushed commits were lost.
- Cause: A start removed every entry of `accounts/`, `shared/`, `spool/` and `uploads/` that the checkpoint did not name. The check of the setting listed these directories again, and lacked `shared/`.
  A `file:` archive below any of them was deleted too.
- Fix: `list_generated_paths` yields only names that a server generates, and a start removes no others. A longer list in the check would have missed an upgraded server, whose setting does not change.
  The first fix had one pattern for all four directories. An independent check showed that it still took `accounts/<copy>.bak`, and an archive whose URL is the data directory.
- Test: `tests/integration/test_unused_files.py`
- Cost: None. A foreign file in these directories now stays.
