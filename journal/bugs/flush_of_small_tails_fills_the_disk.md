# The flush of small tails uses up the disk's margin

- Status: open
- Kind: promise
- Reproducer: `flush_of_small_tails_fills_the_disk.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: After an orderly restart of a nearly full server with 6,000 small databases and a margin of 20 MiB, `DELETE` and `DROP TABLE` got error 1021.
- Cause: `DiskBudget::get_usable_bytes` keeps twice the bytes of the tails, but their flushes need a block for each database's change log and about six for each copy.
- Fix: Not attempted. The budget should reserve blocks and inodes for each unflushed file. Refusing the flushes would block the checkpoint.
- Test: `tests/integration/test_uncounted_disk_use.py::test_flush_of_small_tails_leaves_the_margin_to_deletions`, expected to fail
- Cost: None.
