# A draining witness does not take over from the archive

- Status: fixed
- Kind: availability
- Reproducer: The standby is down, the witness is draining, and the owner is lost.
- Found by: the independent check of `921c617b`
- Symptom: The account does not serve, and `status` does not name the drain. After `drain --cancel` it serves with every row within 30 s. 0.4.0 fails too.
- Cause: The takeover calls `check_admission`, which a draining server fails.
- Fix: Only a stopping server refuses. A draining one takes over, as a draining standby does, and then moves the account away.
- Test: `tests/faults/test_witness_drain.py::test_draining_witness_takes_over_from_the_archive`
- Cost: The drain then has a whole copy to move.
