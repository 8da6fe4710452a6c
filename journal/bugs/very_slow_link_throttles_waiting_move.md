# A throttled commit waited with its locks

- Status: fixed
- Kind: hang
- Reproducer: the tests below
- Found by: the independent check of the recovery fixes
- Symptom: During a move over a link with a round trip of 350 ms, 40 writers of one row of 1 KB waited 6.9 s. A small
  transaction that shared a row with throttled ones of 4.5 MB waited for their whole delay, up to 6.9 s in the simulator.
- Cause: The delay preceded the commit, so the delays of one row's writers added up.
- Fix: The delay follows the commit and the release of its locks, and precedes the reply. A connection sends its next
  transaction only after that reply, so the rate is the same. A delay before the first lock cannot know the size, and
  would queue small transactions behind large ones. [A lower limit](move_fails_when_every_commit_is_staged.md) had made
  the stall worse.

  With that alone, large commits arrived in bursts, each burst raised the limit, and four of seven simulated moves did not
  converge. The limit now falls from its own value, and outlasts the lag by 1 s. All seven then completed. But with the
  former bound of 1 s for each 256 KiB, a real commit of 9 MB waited 32 s beside a slow destination, and 19 s before the
  change. A bound of 1 s for each 2 MiB applied to each connection alone, and an independent check showed that ten
  writers then ignored the limit. An account's staged commits now share one queue, with a lowest rate of 2 MiB/s.
- Test: `test_waiting_move_does_not_stall_the_writers_of_one_row[350]`,
  `MoveTest.AThrottledLargeCommitDoesNotStallTheWritersOfItsRows`, `StagingTest.WritersOfLargeCommitsShareTheRateLimit`
- Cost: One large commit adds to a move's tail at full speed. An account that keeps making large commits gets about
  2 MiB/s at least, so a move with a slower replay converges only after it has stopped. At that rate, a commit of over
  4 MiB takes its own connection more than 2 s.
