# A restarted owner never released a log that had filled its witness's disk

- Status: fixed
- Kind: availability
- Reproducer: the tests
- Found by: reading [the fix for a running owner](witness_log_that_filled_its_disk_is_never_released.md), and then the simulator
- Symptom: The log fills the only other disk during an outage of the archive, and the owner restarts. After the outage the account still committed alone, or refused writes with `allow_commits_alone = false`.
  Several logs that exceeded `max_witness_bytes` only together were never released either.
- Cause: Only the owner's memory said that a former log was full, and only of single logs.
- Fix: A witness's server reports the size of all the account's logs. An owner with an archive asks 2 s after the record's last former witness has changed, and treats a sum above the limit like a full log.
- Test: `FullWitnessTest.LogThatFilledItsDiskIsReleasedAfterARestartOfTheOwner` and `LogsThatExceedTheLimitOnlyTogetherAreReleased`
- Cost: One request to each server with a former log, repeated every 10 s while one is silent. A witness of release 0.4.0 reports no size.
