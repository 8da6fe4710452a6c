# A copy on a slow link stalls large transactions that lock one row

- Status: open
- Kind: promise
- Reproducer: the test. On real processes, the load of [the starved commits](copy_starves_throttled_commits.md), whose transactions also update one shared row.
- Found by: a tester of [hot moves](../hot-moves.md)
- Symptom: On 100 Mbit/s, that UPDATE waits up to 11.8 s during the move, and 11.5 s since the fix of the starved commits. It waited 5.1 s at `f6c4969b`, and waits 0.5 s without a move. These are single runs. The simulator shows 4.3 s.
- Cause: Not traced. The transactions run one at a time, and 32 connections queue for the row. Each took about 200 ms beside the copy, and no COMMIT over 0.43 s.
  So the queue is at the row's lock and not at the link's window, which is the only one that makes a copy yield.
- Fix: Not attempted. A copy would have to yield to the time that a commit spends on the link, if other transactions wait for it.
- Test: `ThrottledMoveTest.LargeTransactionsThatLockOneRowTakeUnderTwoSeconds`, whose last check is expected to fail
- Cost: None.
