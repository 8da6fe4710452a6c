# A witness's log that filled its disk in an outage of the archive was never released

- Status: fixed
- Kind: availability
- Reproducer: Three servers, and the standby is down. The archive is unavailable until the witness's log reaches its disk's headroom, and then returns.
- Found by: a test of the changes to witnesses, on real processes
- Symptom: The log stayed. The account committed alone, or refused every write with `allow_commits_alone = false`.
- Cause: [The earlier fix](full_witness_log_is_deleted.md) released a full log only beside a ready successor, for which that log left no space.
- Fix: Without a witness, the owner releases the former logs once the archive has the commit at which it saw the last one removed. See [invariant 12](../witnesses.md#full-logs).
- Test: `FullWitnessTest.LogThatFilledItsDiskIsReleasedAfterTheOutageOfTheArchive`. The simulator compares each such release with the archive.
- Cost: Until the next witness is named, the loss of the owner needs `account recover` and the archive. On real processes, writes resumed 40 to 50 s after the archive had returned. An owner that restarts during the outage needed [a further fix](restarted_owner_keeps_full_witness_log.md).
