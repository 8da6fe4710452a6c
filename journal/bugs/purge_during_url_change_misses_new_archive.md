# A purge during a change of `archive.url` missed one of the archives

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: The account stayed in the new archive for ever, and `restore --all` brought it back.
- Cause: The first server that wrote a tombstone to its own archive deleted the purge's only key in the directory.
- Fix: The same transaction queues the purge under `archive-erasures/` for every other archive that the directory knows.
- Test: `tests/integration/test_archived_accounts.py`, `test_purge_reaches_the_archive_of_an_earlier_url`
- Cost: One small key stays for each purge and abandoned archive. `archive status` shows such a purge only once a server of that archive has taken it, which takes up to 30 upload intervals.
