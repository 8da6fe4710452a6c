# A move away from a disk without a free block failed

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of disks and operator's procedures
- Symptom: `move` failed after 60 s, and `snapshot create` at once, unless the server was restarted first.
- Cause: Both flush the account and create directories, and only a start released `reserve`.
- Fix: A snapshot releases a second file, `snapshot-reserve`. The first fix released `reserve` itself, and the independent
  check of the fixes showed that the server then could not restart while another program kept the disk full. [A move
  needs no flush](move_off_full_disk_needs_large_flush.md) that is larger than the reserve.
- Test: `tests/integration/test_disk_faults.py::test_snapshot_and_move_work_on_a_completely_full_disk`
- Cost: Up to 32 MiB and 130 inodes on each server.
