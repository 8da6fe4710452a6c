# The flush of small tails uses up the disk's margin

- Status: fixed
- Kind: promise
- Reproducer: `flush_of_small_tails_fills_the_disk.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: After an orderly restart of a nearly full server with 6,000 small databases and a margin of 20 MiB, `DELETE` and `DROP TABLE` got error 1021.
- Cause: `DiskBudget::get_usable_bytes` keeps twice the bytes of the tails, but their flushes need a block for each database's change log and about six for each copy.
- Fix: The budget keeps a block for each change log file that an open copy has yet to create. A closed copy's files are unknown without reading its tail, so the flushes that no checkpoint needs (at a stop, at a tail's expiry, at an idle close) first reserve an upper bound above the headroom. Otherwise the tail stays in a shared file, so the checkpoint completes.
- Test: `tests/integration/test_uncounted_disk_use.py::test_flush_of_small_tails_leaves_the_margin_to_deletions`, `SharedCheckpointTest.TailsThatExpireTogetherAreFlushedInTurnsWhileTheDiskHasRoom`
- Cost: Without the headroom, small tails outlast `idle_timeout`, and retention does not see them. A flush for a tail's size or for the shared files' budget still reserves nothing while its copy is closed.
