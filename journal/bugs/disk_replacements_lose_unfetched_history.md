# An account with two copies lost its history with the disk of a third server

- Status: fixed
- Kind: loss
- Reproducer: `cluster/disk_replacements_lose_unfetched_history.py`
- Found by: the independent check "moves, failover and etcd"
- Symptom: `status --check` passed, and after the loss of a retired copy `log show` gave 0 of 152 commits.
- Cause: Change logs of 16 MiB or more were copied after the switch, and a new standby inherited the gap.
- Fix: A snapshot includes the whole history, so a copy has it before it is published.
- Test: `tests/simulator/tests/history_fetch_test.cpp::HistoryFetchTest.DestinationHasTheHistoryBeforeItIsPublished`
- Cost: The switch comes later, by the time that the change logs take to copy.
- Stored data: History that is lost cannot be recovered. `status` shows `missing_history` while files are missing, and `log discard` gives them up.
