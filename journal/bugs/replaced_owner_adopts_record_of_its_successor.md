# A replaced owner took its successor's record for its own, and acknowledged commits

- Status: fixed
- Kind: loss
- Reproducer: the tests
- Found by: the simulator's duplicate servers
- Symptom: After `remove-server --force`, a process that was still running and had not reached etcd acknowledged commits
  that were then lost, and gave stale reads. The account had a standby.
- Cause: The successor had become the owner, and then had no standby. A restarted peer admitted the replaced process,
  since it knew no other, and sent it that record. The owner then stopped waiting for its standby. The model assumed
  both that a restarted peer knows the successor, and that no record reaches a replaced process.
- Fix: A server reads a peer's incarnation before it admits the first link from it. An owner takes a record from a peer
  only if a replica that it waits for stays the standby, and the epoch is too close for the ownership to have left and
  returned. Otherwise it reads the directory. The model now delivers those records, and shows that each of the two rules
  is needed.
- Test: `ReplacementTest.ReplacedOwnerIsRefusedAfterItsStandbyRestarts`,
  `ReplacementTest.ReplacedOwnerIgnoresTheRecordOfItsSuccessor`
- Cost: One etcd read for each new peer, and for each account after a rebuild. An owner needs etcd to learn that its
  standby has removed itself, as after a start on an empty disk: with its own link to etcd down for 12 s, it stalled for
  11.6 s. That report is the very message that caused this loss, since a record names a server and not a process. The
  owner waits equally long if the standby merely crashes.
  `FailoverTest.OwnerWaitsForTheDirectoryAfterItsStandbyRemovesItself` checks that writes resume within 2 s of the link.
