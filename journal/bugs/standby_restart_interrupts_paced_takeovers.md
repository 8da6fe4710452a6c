# A restart of the standby left idle accounts without an owner

- Status: fixed
- Kind: availability
- Reproducer: the test
- Found by: reading, after [the fleet](../fleet-time-tables.md) took 44 s for the last takeover of 26,220 accounts
- Symptom: An owner is lost for good, and its standby's server restarts before it has taken over all idle accounts. The others did not serve until `account recover --lost-server`, which loses nothing.
- Cause: A restarted copy may come from an old image of its disk, so it took over only after a comparison with the owner. That holds for any restart before a takeover,
  but `WritePacer` stretches the time from 7 s to 44 s at that size.
- Fix: Before the paced takeovers begin, the standby stores [an intent](../takeover-intents.md) for each, with which the next process completes it.
  A restart before that write, or together with an election of etcd, still needs the operator.
- Test: `SecondCrashTest`, `ModelTest.RestartedStandbyResumesATakeover`, `tests/integration/test_idle_takeover.py::test_restarted_standby_completes_paced_takeovers`
- Cost: One new file in the data directory. An owner that returns during the takeovers waits for one write of each remaining record.
