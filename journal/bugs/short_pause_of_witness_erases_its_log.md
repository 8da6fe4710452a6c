# A short pause of the witness erases its log

- Status: fixed
- Kind: loss after a second failure
- Reproducer: `short_pause_of_witness_erases_its_log.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: With three servers and the standby down, a pause of the witness for 1 s removed the second copy of its commits. The loss of the owner then lost them, even with `allow_commits_alone = false`.
- Cause: `replace_witness` passed the log's start and the predecessor on only to a successor in the same write. Otherwise the record forgot both, and the witness deleted its log.
  So it did for an unusable witness, for a log of over 16 MiB, and before a successor had received anything.
- Fix: The record keeps [former witnesses and the predecessor](../witnesses.md#former-members). A later witness inherits up to 16 MiB, including commits made alone, and a takeover or recovery reads the former logs.
- Test: `FormerMemberTest`, and the check of each record write in the simulator's seeds
- Cost: New fields in the account's record, and one more write after a witness's replacement. The owner reads up to 16 MiB of its log before it names a successor, and commits wait while that receives them.
  A long log stays on its server until the account has a standby.
