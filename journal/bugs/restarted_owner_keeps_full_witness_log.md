# A restarted owner never releases a log that has filled its witness's disk

- Status: open
- Kind: availability
- Reproducer: the test
- Found by: reading [the fix for a running owner](witness_log_that_filled_its_disk_is_never_released.md), and then the simulator
- Symptom: The log fills the only other disk during an outage of the archive, and the owner restarts. After the outage the account still commits alone, or refuses writes with `allow_commits_alone = false`, until another server or more space is available.
- Cause: Only the owner's memory says that a former log is full.
- Fix: None yet. The former witness's server could report the size of its logs, which would also cover several that exceed the limit only together.
- Test: `FullWitnessTest.LogThatFilledItsDiskIsReleasedAfterARestartOfTheOwner`, whose last check is expected to fail
- Cost: None.
