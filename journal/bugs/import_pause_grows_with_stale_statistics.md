# An import's pause grew with outdated statistics

- Status: fixed
- Kind: other
- Reproducer: the test
- Found by: an independent check
- Symptom: The switch read 24 tables of 24 MB under its lock, although its limit is 2 MiB.
- Cause: The [check for unlogged writes](import_misses_unlogged_write.md) selected tables by `DATA_LENGTH`, which is outdated after a bulk write or with `STATS_AUTO_RECALC = 0`.
- Fix: A table counts with at least the bytes that its comparison has hashed, plus its growth in the binlog. Only an unlogged write can hide a table's size, and the source then stops reading after 400 ms.
- Test: `tests/imports/test_unlogged_writes.py::test_switch_reads_no_large_table_with_outdated_statistics`
- Cost: Deletions since the comparison are not subtracted, so a small table with many inserts may be left out.
