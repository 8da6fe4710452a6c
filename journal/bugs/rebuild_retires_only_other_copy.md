# A rebuild of the directory retired a move's destination that was the only other copy

- Status: fixed
- Kind: promise
- Reproducer: the test; not run on real processes
- Found by: an independent check of [the fix for cancelled moves](cancelled_move_drops_only_other_copy.md), by reading
- Symptom: An account without a standby is moving, and its owner is running. `directory rebuild` removed the destination from the record, although that may be the only other copy of some commits.
  By reading, no commit was lost: a retired copy stays on its disk until the account has all its copies, and `account recover` can use it. But it no longer followed the owner.
- Cause: The rebuild had its own code for the end of a move, without the exceptions of `cancel_move()` and `must_keep_destination()`.
- Fix: Without a standby, the destination stays a candidate. The owner retires it if the account needs only one copy.
  A rebuild that has to compare the members' logs still retires every copy that is no member.
- Test: `RebuildPlanTest.CancelledMoveKeepsItsDestinationOnlyWithoutAStandby`
- Cost: That destination may become the standby.
