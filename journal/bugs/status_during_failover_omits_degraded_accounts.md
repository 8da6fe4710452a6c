# `status` listed no degraded account if it started as a server hung

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: the independent check of `fa871b1`
- Symptom: 0 of 10 accounts were listed, although each had lost a copy.
- Cause: The running servers answered before the failover, and the records of the silent one were read after it.
- Fix: After reading those records, it asks the running servers again.
- Test: `tests/integration/test_status.py`
- Cost: A second request to each server while one is not ready.
