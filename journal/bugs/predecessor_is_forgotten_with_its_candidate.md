# A failed move or a new copy makes the record forget the predecessor

- Status: fixed
- Kind: loss after a second failure
- Reproducer: `failed_move_discards_predecessor.py`, `new_copy_discards_returned_predecessor.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: After a move to the lost standby had failed, or while that server received a new copy, its intact copy did not take over from a lost owner. `account recover` on it dropped the witness's commits.
- Cause: The predecessor was the identifier of a candidate, which `cancel_move`, `renew_candidate` and `retire_candidate` remove. A recovery fetched the witness's log only for a copy that the record named.
- Fix: The record stores [the predecessor's location](../witnesses.md#former-members) apart from the candidates. It takes over also as a retired copy, and a recovery fetches the logs for any copy.
- Test: `FormerMemberTest.DestinationOfACancelledMoveStaysThePredecessor`, `PredecessorThatIsBeingCopiedAgainTakesOverOrIsRecovered` and `RetiredPredecessorTakesOver`
- Cost: A retired predecessor asks the witness every 2 s whether the owner still feeds it.
