# Commits in a former owner's packs were not found, and then deleted

- Status: fixed
- Kind: loss
- Reproducer: the tests
- Found by: the independent check of `c7f2cd31`
- Symptom: After a move and a `log discard`, archived commits were unreadable, and after `archive.pack_age` they were gone. After a drain, a witness could not take over from the archive.
- Cause: Each reader guessed whose packs held the account. The resulting gap got a snapshot, and any later snapshot let the packs go.
- Fix: Each server's state [lists the accounts of its packs](../archive.md#finding-packed-commits), and all readers search by those lists. `DeletionCheck` requires segments for the commits themselves. The segment writer also continues after a lost pack.
- Test: `tests/integration/test_archive_continuity.py`, `test_packs_…`; `tests/unit/archive_store/pack_retention_test.cpp`
- Cost: About 35 bytes of state for each recently active account, which `c7f2cd31` ignores. A search reads every server's state. A pack whose commits get no segment stays until they expire.
