# A compaction filled the disk, and all of the server's commits failed for good

- Status: fixed
- Kind: hang
- Reproducer: `storage/failed_compaction_keeps_disk_full.py`
- Found by: the independent storage check
- Symptom: With less free space than one account had rows, a DELETE started a compaction that ran into ENOSPC. Every
  commit then got error 1021, also after a restart.
- Cause: Compactions were outside the disk budget, and a failed instance refused to delete their output.
- Fix: Compaction output counts as free space for commits, and the compaction is cancelled when less than a quarter of
  the margin would remain. The output of a cancelled or failed compaction is removed at once. Reserving the input size
  was rejected, because it would forbid the compaction after a DROP TABLE.
- Test: `tests/simulator/tests/compaction_space_test.cpp::CompactionThatDoesNotFitLeavesNoOutputAndIsRepeated`
- Cost: A compaction that does not fit wastes its writes, and its space stays in use until the remaining rows fit in the
  free space.
