# With one copy, damage to the WAL's last group silently dropped commits

- Status: fixed
- Kind: loss
- Reproducer: `storage/known_damaged_last_wal_group_drops_commit.py`
- Found by: the independent storage check
- Symptom: After a kill and one flipped bit, the server started and served without the last acknowledged commit.
- Cause: Nothing recorded that the sync of that group had completed, so it looked torn.
- Fix: The writer stores the durable LSN in `wal/durable-end` before it acknowledges, and with one copy also syncs that
  file. A log that ends earlier makes the disk an old image: the server starts, the other copy serves, and a single copy
  waits for `account recover`. Refusing the start was rejected, because its only remedy is an empty disk. Telling torn
  from damaged by content was rejected, because recycled segments hold arbitrary old bytes.
- Test: `tests/integration/test_disk_faults.py::test_damaged_last_wal_group_needs_an_operator`
- Cost: One buffered write for each group. With `replication.copies = 1`, also a second `fdatasync`, which about doubles
  the disk time of a commit.
