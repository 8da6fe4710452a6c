# A full witness log is deleted although no other member has its commits

- Status: open
- Kind: loss
- Reproducer: the test
- Found by: a follow-up of suspected bugs
- Symptom: The standby is down, there is no archive, and the witness's log reaches `replication.max_witness_bytes`. If the owner's disk is then lost, so is every commit since the standby failed. `account recover` reports the loss.
- Cause: `RoleMachine::replace_witness` does not keep a log over the limit as a former witness's.
- Fix: None. Keeping the full log as a former witness's was tried, by removing the size condition from `keeps_log`. The test then passes, but that is not enough:
  - The loss only starts later, since a record names at most 16 former witnesses. With a limit of 1 MiB and rows of 200 kB, a recovery lost 0 of 20 rows, but 70 of 160. Raising `max_witness_bytes` has the same effect.
  - One server can hold 17 full logs of an account, or 17 GiB by default, also if the archive has their commits. `WitnessTest.LogIsBounded` fails with 16 logs where it expects one, and [such logs already fill other accounts' disks](witness_logs_fill_disk_of_other_tenants.md).

  No rule for retention can bound the disk space and keep every commit while the owner accepts writes without a standby or an archive. A fix must release the logs that the archive covers, and at the limit
  either refuse writes, or set `commits_alone` if that is allowed. That changes the protocol and the availability, and is not built.
- Test: `tests/faults/test_open_witness_bugs.py::test_full_witness_log_outlives_the_owner`, expected to fail
- Cost: None.
