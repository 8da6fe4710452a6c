# An import failed over a slow link

- Status: fixed
- Kind: other
- Reproducer: the test
- Found by: an independent check
- Symptom: With 2 MiB of small tables and 5 or 10 Mbit/s from the source, every switch lost its locks, and the import gave up after eight rounds.
- Cause: The [check for unlogged writes](import_misses_unlogged_write.md) streamed the rows over the connection of the lock. The source had sent them, and closed the idle connection after a second.
- Fix: Each side computes one checksum for each table. A mismatch has the table compared in full outside the lock. After two such comparisons without a difference its checksum is ignored, so that a difference in string conversion cannot stop an import.
- Test: `tests/imports/test_unlogged_writes.py::test_switch_over_a_slow_link` and `test_checksums_of_every_column_type_are_equal`
- Cost: The checksum is a sum of CRC-32 values instead of 128-bit hashes. An unlogged write costs one more comparison.
