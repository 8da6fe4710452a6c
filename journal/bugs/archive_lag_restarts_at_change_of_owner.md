# The archive's lag restarted at each change of owner

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: After a move, failover or restart during an outage of 20 s, `archive status` reported a lag of 3 s.
- Cause: Each ownership began with a lag of one upload interval.
- Fix: The lag is [measured from the first missing commit](../archive.md#the-lag-of-a-new-owner), or from the server's last contact with the archive while the position is unreadable.
- Test: `tests/integration/test_archive_continuity.py`, `test_lag_continues_after_a_change_of_owner`
- Cost: One small file is written every 30 s. During an outage, an idle account that changes its owner counts as behind.
