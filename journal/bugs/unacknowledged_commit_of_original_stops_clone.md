# An original whose lease has expired archives an unacknowledged commit, which stops its clone

- Status: open
- Kind: hole
- Reproducer: the test
- Found by: an independent check
- Symptom: An account has one copy, and the lease expires during a commit's sync. The client gets no acknowledgement, but the original archives the commit.
  The identical clone lacks it, and stops with `needs_recovery`. Nothing is lost, and `account recover` on the clone ends the stop.
- Cause: The archive and [the report of heads](../server-identity.md#reports-of-replaced-disks) take the last durable commit. The lease is checked afterwards, and nothing stores the result.
- Fix: None. Stopping uploads with the lease was rejected: the last acknowledged commits would then never reach the archive, which may be [their only trace](identical_clone_is_taken_for_a_reboot.md).

  A prototype made `AccountLog::publish_progress()` commit nothing while the lease is not held, which limits uploads and reports in one place. The clone then kept serving, but only until the original restarted and
  reported its whole log. That report is necessary: the disk is the same whether the lease expired just before or just after the acknowledgement, and only a second sync before each acknowledgement would tell them apart.
  The prototype was not kept. It reads a clock under the log's spin lock for each commit, and must lower the decided sequence when a term ends. And it helps only if no other commit has followed the image, since any of those stops the clone rightly.
- Test: `tests/simulator/test_open_bugs.py`, with `UnacknowledgedCommitOfTheOriginalDoesNotStopItsClone`, is expected to fail.
- Cost: none
