# A small commit waits for the checkpoint that other accounts' records delay on its standby

- Status: fixed
- Kind: promise
- Reproducer: that of [the slow data disk](slow_data_disk_of_standby_stalls_commits.md)
- Found by: a tester of `aff01b7b`
- Symptom: An account that inserted 10 bytes waited up to 7.8 s, at each checkpoint of its standby.
- Cause: Commits under 64 KiB pass the first level of [backpressure](../replica-backpressure.md). A neighbour's commits of 30 kB so filled the WAL to the second level, which delayed every commit of the link.
- Fix: At that level, commits under 8 KiB have a budget of 16 KiB per heartbeat, which the window's fair queue divides among the accounts. The neighbour had no wait over 1 s in four runs, and has none over 100 ms in the test.
- Test: `OverloadTest.SmallNeighbourDoesNotWaitForTheCheckpointOfItsStandby`, beside commits of 30 kB and of 4 kB
- Cost: Each owner can add 4 MB to the replica's WAL within the checkpoint's timeout. The links' limit is `checkpoint_size` + 64 MiB above that level, and is unchanged.
  A commit of 8 KiB or more still waits, and so do the small ones of a link beyond 400 kB/s.
