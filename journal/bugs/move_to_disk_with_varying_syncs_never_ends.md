# A move to a disk with slow and varying syncs may not end

- Status: open
- Kind: hang
- Reproducer: `move_to_disk_with_varying_syncs_never_ends.py`
- Found by: the independent check of the core
- Symptom: With syncs of 300 to 800 ms, the move stayed in `catching_up`, and the account fell from 156 to 5 commits a second.
- Cause: A chunk of the catch-up shrank whenever it took 50 ms longer than the baseline, so each sync carried 16 KiB. With
  larger chunks the destination caught up, but its feed ended before any probe was answered, and only an answer started
  [the timeout](move_to_slow_disk_throttles_account_for_ever.md).
- Fix: A chunk may take three times the baseline. The second loss of the feed starts that timeout too, until the
  destination accepts a probe. In a first version only a fast probe ended it, and an independent check showed that two resets
  then failed a move that was still sending open transactions.
- Test: `ProgressTest.MoveEndsAlthoughTheDestinationsSlowSyncsVary`, `MoveStepTest.FailsIfEveryFeedEndsBeforeAProbeIsAnswered`;
  `tests/integration/test_partial_failures.py::test_move_of_a_busy_account_to_a_slow_disk_ends`, expected to fail
- Cost: A move whose destination is lost twice while `switching` must accept a probe within `moves.stall_timeout`.
  The fix is partial. The reproducer's move failed within 120 s in two runs of the first version, but still ran after 240 s in
  one run of the second, for an unknown reason. The account then made 143 commits a second.
