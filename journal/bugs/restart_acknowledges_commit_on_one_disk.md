# A restart acknowledges a waiting commit on one disk

- Status: fixed
- Kind: loss after a second failure
- Reproducer: `restart_acknowledges_commit_on_one_disk.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: With `replication.allow_commits_alone = false`, a commit waited for a lost standby. After a restart of the owner its client got the OK, and the loss of that disk then lost it.
- Cause: An owner commits its whole log when it begins to serve, since it cannot know which records were acknowledged. The resumed session then found its receipt.
- Fix: While the account refuses commits, a receipt proves nothing, and the session ends with an unknown outcome.
  The refusal also begins with the search's result: an owner could serve, and sequence commits, until the write after it had ended.
  Discarding the records after the standby's removal was rejected: a delayed write of the directory lets commits complete after the sequence that it stores.
- Test: `test_restarted_owner_that_refuses_commits_acknowledges_no_waiting_commit` in `tests/faults/test_second_failure.py`, and `WitnessTest.RestartedOwnerRefusesCommitsFromItsFirstStatementOn`
- Cost: With that setting, a takeover that finds no second server also closes the connections whose commits were in flight.
