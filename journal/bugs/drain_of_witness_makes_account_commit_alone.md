# A drain of a witness without a successor makes the account commit on one disk

- Status: fixed
- Kind: loss
- Reproducer: Three servers, no archive. Stop the standby, drain the witness before it has become the next standby, write, and lose the owner's disk.
- Found by: the independent check of `5fa57700`
- Symptom: The draining server answers but logs nothing more, while `drain` waits. The commits of that time are lost with the owner's disk. Release 0.4.0 loses them too.
- Cause: `RoleMachine::get_witness_state` took a draining witness for a failed one, and `replace_witness` removed it even if it found no other server.
- Fix: A draining witness that answers stays in the quorum, as a draining standby does, and the owner replaces it only after a search has found a successor. One that stops, fails or is full is replaced as before. A drain of all other servers still leaves a single copy.
- Test: `tests/faults/test_witness_drain.py::test_draining_witness_without_a_successor_logs_commits`, and `WitnessDrainTest` in `tests/simulator/tests/witness_drain_test.cpp`
- Cost: While such a drain waits, the owner reads the account's record and searches every 2 s, also for an idle account. An owner of release 0.4.0 still removes a draining witness.
