# Fifty moves on a busy link remove all standbys

- Status: fixed
- Kind: promise
- Reproducer: `moves_on_busy_link_remove_all_standbys.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: While commits used 80% of a link of 100 Mbit/s, moving their 50 accounts removed every standby, and the accounts committed alone.
- Cause: Snapshots, catch-up records and following candidates took the link from the standbys' feeds, which then failed on their backlog.
  Nothing slowed the moves when commits fell behind.
- Fix: While commits wait for a [link's window](../replication-window.md), moves start one at a time, share 1/16 of its rate, and postpone their switch.
  The reproducer then passed 13 of 14 runs on an overloaded machine. In the other, one account lost its standby and none committed alone. That run kept no log, so its cause is unknown.
- Test: `OverloadTest.MovesOnAFullLinkChangeNoRoleAndComplete` and `MoveStepTest.YieldsToWaitingCommitsForHalfTheStallTimeout`
- Cost: Moves from a server with a full link take longer. Under the reproducer's load, at most one of the 50 ends within 40 s.
