# `log show --follow` failed when retention removed records before its position

- Status: fixed
- Kind: promise
- Reproducer: the test, in the simulator
- Found by: an independent check, once after a failover with `local_history_age=1s`
- Symptom: The command exited with "retention has removed the change log position", although its position was retained.
- Cause: A reader whose first position is ahead of the copy starts at the log's end, and skips the records before that position. If retention removed those first, the read failed. `AccountHistory::LogReader` then opened the log again, but returned the earlier error.
  That the check's new owner was behind its follower is inferred; its run was not repeated.
- Fix: It reads from the reopened log, and returns the error only if that fails too. It now also does so without an archive.
- Test: `HistoryReaderTest.RemovalOfRecordsBeforeTheFirstPositionIsNoError`
- Cost: None.
