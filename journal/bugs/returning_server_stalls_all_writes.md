# A server's return stalled the writes of an owner that committed alone

- Status: fixed before any release had it
- Kind: availability
- Reproducer: Two servers at 100 Mbit/s. Six accounts write 13 MB each while one server is down, and it returns.
- Found by: the independent check of `cbeb94a1`
- Symptom: All accounts of the owner waited for several seconds.
- Cause: Each new witness inherited up to 16 MiB of commits made alone. All accounts name theirs at once, and every commit on the link waits for those logs.
- Fix: Accounts that commit alone share 4 MiB in 2 s. The replacement of a witness still inherits 16 MiB for each account, as in 0.4.0.
- Test: `OverloadTest.ServerThatReturnsToAccountsThatCommitAloneStallsNoWriter`
- Cost: Commits made alone beyond that reach a second disk only with the new standby, as in 0.4.0.
