# A denied `Status` call hid a restore of etcd

- Status: fixed
- Kind: loss
- Reproducer: None.
- Found by: reading, in the consistency audit
- Symptom: With etcd 3.4.42 to 45, 3.5.28 to 31 and 3.6.0 to 11, a removed standby could take over in a restored snapshot.
- Cause: Those versions answer `Status` only for the role `root`, and the check took the denial for "not restored".
- Fix: A denial fails the write, with a message that names the remedy. Granting the role `root` by version was rejected: it widens
  a server's rights without the operator's decision.
- Test: `RestoreDetectionTest.DeniedStatusCallFailsTheCheck`. None of those versions has been run.
- Cost: On those versions a cluster needs one `etcdctl` command, after which a server's key can administer etcd.
