# One account's failed flush blocked all commits

- Status: fixed
- Kind: hang
- Reproducer: `one_accounts_failed_flush_blocks_all_commits.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: An account's directory disappeared during its flush. Every later checkpoint failed on it, and its neighbours' commits got error 1030.
- Cause: A checkpoint copies the commits that it cannot flush from the copy's change logs. If those were unreadable too, the whole checkpoint failed.
- Fix: `rebuild_images` takes that copy's image from the durable checkpoint, applies its WAL entries as a recovery would, and writes the records to a backlog file.
  The new checkpoint thus recovers the copy exactly as the old one and the released WAL would have. Skipping the copy would delete acknowledged commits.
- Test: `DiskFaultTest.ACheckpointTakesUnreadableUnflushedCommitsFromTheWal`
- Cost: The server keeps the last checkpoint's images in memory. While such a copy has new entries, each checkpoint reads the WAL since the previous one, and briefly holds that copy's records.
