# A cancelled move dropped the only other copy of a commit

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the simulator's check of P6, in seed 63 after an unrelated change
- Symptom: An account had lost its standbys. A former owner had returned as a candidate, and was the destination of a move. The cancellation retired that copy, although no other replica had its last commit. No commit was lost.
- Cause: `cancel_move()` kept a destination only if it was the record's predecessor, which the removal of a later standby replaces.
- Fix: While the account needs a standby and has none, the end of a move keeps a destination that has followed the owner, or that the owner has inherited.
- Test: `RoleMachineTest.CancelledMoveKeepsAnEarlierCopyOnlyWithoutAStandby`
- Cost: Such a destination may become the standby although the operator has cancelled the move.
