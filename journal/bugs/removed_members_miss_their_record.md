# Removed standbys and replaced owners kept their roles

- Status: fixed
- Kind: promise
- Reproducer: the tests
- Found by: [the fleet's run](../fleet-time-tables.md) on `0ffc2a4c`
- Symptom: About 60,000 standbys and 57 owners that no record named stayed on their servers. No such owner served. In the simulator, all 900 removed standbys of a healed server stayed.
- Cause: One message tells a copy of its removal, and it can be lost. A current standby read no record, since its takeover's write would fail and show it.
  That takeover is deferred while either server has a backlog, and the polls of about 750 such standbys are a backlog by themselves. A restarted owner that waits for a member neither writes nor reads.
  The fleet's 57 owners were not traced, so they may have been in another of these waits.
- Invariant: A copy that waits for another member reads its record every 10 s. A copy whose feeds follow makes no request. `RoleMachine` already accepts a read's result in any state, so no rule of the protocol changes.
- Fix: `RoleMachine::poll_record_while_awaiting_member`, for a current standby without a feed, and for an owner that is blocked, attaching, or waiting for a standby or witness.
  Letting the owner answer a stale record would need no etcd request, but fails once that server has lost the account too.
- Test: `StaleRoleTest.RemovedStandbysAreDeletedDespiteTheirOwnBacklog` and `RestartedOwnerLearnsOfATakeoverWithoutItsStandby`. It did not recur in [the next run](../fleet-archive.md) of the fleet.
- Cost: One batched read in 10 s for each such copy, the first after 10 s.
