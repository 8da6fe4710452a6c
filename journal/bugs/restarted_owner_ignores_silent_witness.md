# An owner from a recent disk image served without the commits of a silent witness

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: reading
- Symptom: The commits after the image were gone without an error. The owner then replaced the witness, which deleted them.
- Cause: A fetch that got no answer had the same error code as the answer that the witness has no log.
- Fix: The owner waits for an answer, as it does for a standby. `account recover` ends the wait. A witness that answers without a log has acknowledged nothing, or has lost its disk as well.
- Test: `WitnessTest.RestartedOwnerWaitsForASilentWitness`
- Cost: An account whose owner and witness go down together needs both again, or an operator.
