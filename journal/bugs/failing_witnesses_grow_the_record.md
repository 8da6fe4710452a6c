# Witnesses that failed before any commit grew the record without a bound

- Status: fixed
- Kind: availability
- Reproducer: With `replication.allow_commits_alone = false`, a commit waits, and each new witness fails while it receives that.
- Found by: a test of the changes to witnesses
- Symptom: The record gained a former witness at each attempt.
- Cause: The bound of 16 applied only to a record with `commits_alone`.
- Fix: It also applies to a log that holds no commit, or only those that the predecessor and the other logs hold.
- Test: `FormerMemberTest.WitnessesThatFailBeforeAnyCommitDoNotGrowTheRecord`
- Cost: None. Failed attempts to inherit other commits are [still kept](../open-leads.md).
