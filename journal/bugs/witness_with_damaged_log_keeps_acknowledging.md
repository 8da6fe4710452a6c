# A witness with a damaged log goes on acknowledging commits

- Status: fixed
- Kind: loss after a second failure
- Reproducer: `witness_with_damaged_log_keeps_acknowledging.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: The witness's server logged a damaged shared file at every checkpoint, but stayed the witness. The loss of the owner then lost all commits of its log.
- Cause: `SharedCheckpoint::write_tails` left an unreadable part to the next opening of its copy, and a witness's log is never opened.
- Fix: The checkpoint quarantines a copy that awaits a snapshot. The witness then ends its feed, also for an idle account, and its successor inherits the log from the owner.
  Damage in a part that no checkpoint reads again, such as a backlog file of a long log, is still found only by a takeover.
- Test: `FormerMemberTest.SuccessorOfAWitnessWithADamagedLogInheritsIt`
- Cost: One lookup a second for each witness.
