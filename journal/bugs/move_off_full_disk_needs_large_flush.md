# A move away from a disk without a free block failed if its flush exceeded the reserve

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: reading [the first fix](move_off_completely_full_disk_fails.md)
- Symptom: Another program filled the disk of an account's only copy, which had more unflushed changes than `snapshot-reserve` holds. `move` failed after 60 s.
- Cause: Every snapshot began with a flush.
- Fix: If the disk has no room for that flush, the snapshot of a new copy ends at the last one. The catch-up sends the later commits from memory, like those made during the transfer. The decision precedes the flush, which would use up the reserve before it fails.
- Test: `tests/integration/test_disk_faults.py::test_move_from_a_completely_full_disk_needs_no_flush`
- Cost: One `statvfs` for each new copy. `snapshot create` must hold the last commit, so it still reports the full disk in this case. So does a move if another writer takes the released reserve first.
