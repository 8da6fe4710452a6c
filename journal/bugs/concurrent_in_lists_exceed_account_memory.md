# One account's statements took twice its memory limit

- Status: fixed
- Kind: promise
- Reproducer: `guards/concurrent_in_lists_exceed_account_memory.py`
- Found by: The independent check "earlier reproducers of memory limits".
- Symptom: 400 statements with lists of 100,000 values raised the resident memory to 8.4 GiB, under a limit of
  4 GiB.
- Cause: The charged memory kept to the limit. Freed pages stayed in each thread's arena, while the next
  statements allocated from other arenas.
- Fix: While sessions use over 512 MiB, each worker purges its own arena when it gives up its slot. The binder
  also has preemption points. Purging from the governor's thread could not keep up, and reached 6.9 GiB.
- Test: `tests/unit/base/system_limits_test.cpp::FreedPagesAreReleasedWhileSessionsAreLarge`
- Cost: Long requests have more page faults above that threshold.
