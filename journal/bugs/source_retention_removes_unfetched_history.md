# Retention on a move's source removed history that the new owner lacked

- Status: fixed
- Kind: loss
- Reproducer: `cluster/source_retention_removes_unfetched_history.py`
- Found by: the independent check "moves, failover and etcd"
- Symptom: Other accounts filled the change log budget of the source. The new owner had 93 of 222 commits, and `move` reported a complete history.
- Cause: Change logs of 16 MiB or more were copied after the switch, and nothing pinned them on the retired copy.
- Fix: A snapshot includes the whole history, so a copy has it before it is published. A retired copy also pins its history until the owner and the standby confirm that they have it.
- Test: `tests/simulator/tests/history_fetch_test.cpp::HistoryFetchTest.OnlyTheOwnerCanDiscardTheHistory`
- Cost: The switch comes later, by the time that the change logs take to copy.
- Stored data: Removed history cannot be recovered. Take a new snapshot if the last one is older than the oldest retained commit.
