# An original whose lease has expired archives an unacknowledged commit, which stops its clone

- Status: open
- Kind: hole
- Reproducer: the test
- Found by: an independent check
- Symptom: An account has one copy, and the lease expires during a commit's sync. The client gets no acknowledgement, but the original archives the commit.
  The identical clone lacks it, and stops with `needs_recovery`. Nothing is lost, and `account recover` on the clone ends the stop.
- Cause: The archive and [the report of heads](../server-identity.md#reports-of-replaced-disks) take the last durable commit. The lease is checked afterwards, and nothing stores the result.
- Fix: None yet. Stopping uploads with the lease was rejected: the last acknowledged commits would then never reach the archive, which may be [their only trace](identical_clone_is_taken_for_a_reboot.md).
  A fix must limit uploads and reports to the last commit that passed the check. After a restart, the original cannot know that commit without a further sync for each.
- Test: `tests/simulator/test_open_bugs.py`, with `UnacknowledgedCommitOfTheOriginalDoesNotStopItsClone`, is expected to fail.
- Cost: none
