# A resumed session got its OK before a second disk had the commit

- Status: fixed
- Kind: loss after a second failure
- Reproducer: With `replication.allow_commits_alone = false`, a commit waits for a lost standby, and the owner restarts. Another server returns, and the session resumes just afterwards.
- Found by: reading, and then the test in the simulator
- Symptom: The session learned that its commit had succeeded while the new witness still lacked it. If the waiting commits were too large to inherit, that lasted until the next standby.
- Cause: [The earlier fix](restart_acknowledges_commit_on_one_disk.md) withheld a receipt only while the account refused commits, which ends with the write that names a witness.
- Fix: The owner tracks the end of the log that it committed when it began to serve (`Redundancy::unreplicated`). Receipts through it count once a standby has it, or a witness with its predecessor. Until then the session ends with an unknown outcome.
- Test: `WitnessTest.ResumedSessionLearnsOfItsCommitOnlyOnceASecondDiskHasIt`
- Cost: Only with that setting: such a session's connection closes.
