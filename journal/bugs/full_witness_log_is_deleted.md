# A full witness log is deleted although no other member has its commits

- Status: open
- Kind: loss
- Reproducer: the test
- Found by: a follow-up of suspected bugs
- Symptom: The standby is down, there is no archive, and the witness's log reaches `replication.max_witness_bytes`. If the owner's disk is then lost, so is every commit since the standby failed. `account recover` reports the loss.
- Cause: `RoleMachine::replace_witness` does not keep a log over the limit as a former witness's.
- Fix: Not attempted. The log must stay until a standby or the archive has its commits, which needs another bound on its disk space.
- Test: `tests/faults/test_open_witness_bugs.py::test_full_witness_log_outlives_the_owner`, expected to fail
- Cost: None.
