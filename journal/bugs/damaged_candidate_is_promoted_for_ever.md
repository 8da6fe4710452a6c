# A damaged copy was made the standby and removed again for ever

- Status: fixed
- Kind: hang
- Reproducer: `tenantdb-simulator --seed 31003503`
- Found by: the simulator
- Symptom: After transient I/O errors, the account had no stable standby, and its epoch rose 320 times a second.
- Cause: The copy rejected each feed while its promotion was being written. `ReplicaTracker` remembered only errors that
  arrived after it, so the same copy became the next candidate.
- Fix: It remembers every report of damage from a copy that has followed, whatever its role. Remembering only the error that was
  current when the promotion's record arrived let a retried feed hide it for one more promotion. Verifying the copy again in `CopyCheck` was
  tried first, and changed nothing.
- Test: `ctest -R simulator_rejection_during_promotion`, which runs that seed; a change of the simulator can make it miss the race
- Cost: None.
