# A recovery keeps unacknowledged commits, and drops the witness's

- Status: fixed
- Kind: loss
- Reproducer: `recovery_keeps_diverged_tail_over_witness_log.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: `account recover` on a former owner with 30 commits in doubt kept those, dropped 9 acknowledged ones, and reported "Loss: none".
- Cause: The fetch succeeded without a comparison of hashes if the witness's log was no longer than the copy's. Any successful fetch counted as proof, also from a witness that had not yet received its inherited log.
  The command also took a retired copy for complete if its server was the owner or the standby.
- Fix: The logs are compared by hash, and of two diverged ones the later epoch wins. The report needs [a proof](../witnesses.md#former-members) for the copy that was recovered. An interrupted transfer is tried three times.
  A log with commits that a recovery has left out is set aside.
- Test: `FormerMemberTest.RecoveryReplacesALongerTailInDoubtWithTheWitnessesLog`, `WitnessThatHasNotCaughtUpProvesNoRecoveryComplete` and `LogThatARecoveryHasLeftOutIsSetAside`
- Cost: The recovery of an incomplete copy waits 5 s, not 1 s, for a silent witness. `--lost-server` also asks for the former witnesses' servers.
