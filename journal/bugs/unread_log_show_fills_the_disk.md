# Unread `log show` commands filled the disk beyond the change log budget

- Status: fixed
- Kind: promise
- Reproducer: `tests/faults/test_mixed_abuse.py`, with `DISK_BYTES` at 600 MiB
- Found by: the seeded test of mixed abuses
- Symptom: A neighbour got error 1021 in four of six seeds, although the budgets add up to 320 MiB.
- Cause: Each `log show` pinned all history of its account for up to 60 s, and pins override `change_log.budget`. The change logs took 220 MiB instead of 64; without those commands, 62 to 76. The WAL took another 64 MiB, and obsolete row versions up to 70.
- Fix: The pin ends once it keeps history that retention would remove, while less than a quarter of the disk, and less than 4 GiB, is usable.
- Test: `tests/integration/test_uncounted_disk_use.py::test_unread_log_show_leaves_space_for_a_neighbour`
- Cost: On such a disk, a `log show` that is slower than retention ends with the error for a removed position, unless the archive has it. The pins of `verify`, backups and restores are unchanged.
