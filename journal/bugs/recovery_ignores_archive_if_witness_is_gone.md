# `account recover` ignored the archive if the recorded witness was gone too

- Status: fixed
- Kind: loss after a second failure
- Reproducer: The standby is down, and full logs have been released. The owner is lost, and the witness is down or has an empty disk. The standby returns, and the operator recovers the account there.
- Found by: a test of [the earlier fix](recovery_ignores_archive_after_released_log.md), on real processes
- Symptom: The recovery reported a loss, and dropped 2,148 of 2,406 acknowledged rows and a database, although the archive had them all.
- Cause: The recovery read the archive only up to the start of a log that it had opened, or if the record had no witness.
- Fix: If the witness's log cannot be added, and `min_owner_sequence` shows that the copy lacks commits, the recovery appends all that the archive has since the last recovery. It still reports a loss, since the witness may have had later commits.
- Test: `FullWitnessTest.RecoveryTakesTheCommitsFromTheArchiveIfTheWitnessIsDown`
- Cost: Such a recovery reads those commits. A copy that reaches `min_owner_sequence` lacks no released log, and takes nothing from the archive.
