# A rebuild of the directory dropped a witness that had more commits than the owner

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: reading
- Symptom: After a loss of etcd, an owner on an old image of its disk, or its former standby, served without the commits that only the witness held.
- Cause: The survey did not report where a witness's log ends, and a rebuilt record never named a witness unless all members were running.
- Fix: The record keeps a witness whose log is longer than the next owner's, which fetches it before it serves.
- Test: `RebuildTest.WitnessSuppliesTheCommitsThatAnImageOfTheOwnerLacks`
- Cost: None
