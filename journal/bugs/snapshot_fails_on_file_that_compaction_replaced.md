# A snapshot failed on a damaged file that the copy no longer had

- Status: fixed
- Kind: promise
- Reproducer: none. One run of the test below failed beside other load, and 32 further runs of `fa871b1` passed.
- Found by: the test suite
- Symptom: `restore --from-account` reported a block checksum mismatch in its spool directory.
- Cause: By reading. An error names the spool directory only if the copy itself then passes its check, so the damaged file was
  replaced after the snapshot had linked it. The snapshot's flush starts a compaction, which succeeds if the block is cached.
  The test's first restore had opened an intact copy of the same file, which RocksDB caches under the same key.
- Fix: If the copy passes its check, the snapshot is taken again.
- Test: `tests/integration/test_damaged_backups.py::test_restore_replays_the_logs_if_the_logins_of_the_last_copy_are_damaged`,
  which does not force the race
- Cost: None.
