# A move to a disk with slow and varying syncs did not always end

- Status: fixed
- Kind: hang
- Reproducer: `move_to_disk_with_varying_syncs_never_ends.py`
- Found by: the independent check of the core
- Symptom: With syncs of 300 to 800 ms, the move stayed in `catching_up`, and the account fell from 156 to 5 commits a second.
- Cause: A chunk of the catch-up shrank whenever it took 50 ms longer than the baseline, so each sync carried 16 KiB. With
  larger chunks the destination caught up and lost its feed every 17 s. The timeout started only with a slow probe or, in an
  earlier fix, with the second loss of a following feed. No timeout covered a destination that never followed.
- Fix: A chunk may take three times the baseline. From the end of the copy until a probe is accepted, only a new minimum of the
  lag, in commits or in bytes, counts as progress. The first loss of the feed resets those minima, since it may be a restart.

  That was tested only with a timeout of 10 s. With the default of 60 s the move still ran for over 180 s: the feed ended every 15 s,
  and an accepted probe in between reset the minima. A move now also fails once it has lost three feeds over more than the timeout,
  none of which followed for that long. With syncs of up to 1.4 s, some simulated seeds still exceeded 150 s, so a move also fails once its
  destination has reported a degraded disk for the whole timeout after the copy.
- Test: `MoveStepTest.FailsIfEveryFeedEndsAfterItHasPassedAProbe`, `MoveStepTest.FailsIfTheDestinationNeverCatchesUp`, `MoveStepTest.FailsIfEveryFeedEndsBeforeAProbeIsAnswered`,
  `ProgressTest.MoveEndsAlthoughTheDestinationsSlowSyncsVary`,
  `tests/integration/test_partial_failures.py::test_move_of_a_busy_account_to_a_slow_disk_ends`
- Cost: A move fails if its lag reaches no new minimum for `moves.stall_timeout`.
