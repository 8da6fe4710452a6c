# An owner commits alone beside a server that could hold the commit

- Status: fixed
- Kind: promise
- Reproducer: `etcd_outage_ends_in_commits_alone.py`, `owner_commits_alone_after_drain_is_cancelled.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: After an outage of etcd of over 60 s, with a wall clock that is ahead, and for up to 10 s after `drain --cancel`, commits were on one disk while a healthy server ran.
- Cause: The search for a witness skipped servers whose registration was older than 60 s. An account without a candidate did not search at all, and relied on the slower search for a standby.
  A failed lookup of an address counted as the server's failure, and every failure as a member doubled a server's back-off.
- Fix: The age of a registration only ranks servers. Every account in use searches each 2 s. The search fails if the directory cannot resolve an address.
  The back-off doubles only for a server that does not store the log when it is named, and ends with that process.
- Test: `WitnessTest.AgeOfARegistrationExcludesNoServer` and `CancelledDrainEndsCommitsAlone`, and the check of P6 in the simulator's seeds
- Cost: Before it commits alone, an owner also waits up to 0.5 s for servers that have been down for over a minute.
