# `account recover` dropped the commits that the archive held in place of a released log

- Status: fixed
- Kind: loss after a second failure
- Reproducer: The standby is down, and a full witness's log has been released. The owner's disk is lost, the witness restarts, and the standby returns.
- Found by: a test of the changes to witnesses, on real processes
- Symptom: `account recover --lost-server` served without 4,366 of 4,366 acknowledged rows, and reported a loss. Without an archive it lost none.
- Cause: Only the automatic takeover combined the archive with a witness's log, and it needs a witness that has not restarted.
- Fix: If a witness's log begins after the recovered copy's end, the recovery first appends the archived commits that lead to that log's start. It compares the hashes at both ends, so it takes no abandoned history. If the record has no witness but shows later commits, it appends all that the archive has since the last recovery.
- Test: `FullWitnessTest.RecoveryTakesTheReleasedLogsFromTheArchive` and `RecoveryWithoutAnyLogTakesTheCommitsFromTheArchive`
- Cost: Such a recovery reads those commits. If the archive fails, it goes on without them, logs a warning and reports the loss.
