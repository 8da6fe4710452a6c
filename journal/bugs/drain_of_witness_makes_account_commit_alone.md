# A drain of a witness without a successor makes the account commit on one disk

- Status: open
- Kind: loss
- Reproducer: Three servers, no archive. Stop the standby, drain the witness before it has become the next standby, write, and lose the owner's disk.
- Found by: the independent check of `5fa57700`
- Symptom: The draining server answers but logs nothing more, while `drain` waits. The commits of that time are lost with the owner's disk. Release 0.4.0 loses them too.
- Cause: `RoleMachine::get_witness_state` takes a draining witness for a failed one, and `replace_witness` removes it even if it finds no other server.
- Fix: None yet. A draining witness that answers must stay until it has a successor, as a draining standby does.
- Test: `tests/faults/test_witness_drain.py::test_draining_witness_without_a_successor_logs_commits`, expected to fail
- Cost: None.
