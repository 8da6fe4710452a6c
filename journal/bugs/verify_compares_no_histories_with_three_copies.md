# `verify` compared no histories with three copies

- Status: fixed
- Kind: missed check
- Reproducer: the test
- Found by: reading
- Symptom: Each copy was verified only against its own log. No way is known to make attached copies diverge.
- Cause: The comparison ran only for exactly two results.
- Fix: It compares each standby with the owner.
- Test: `tests/faults/test_second_failure.py::test_verify_compares_the_history_of_each_standby`, which counts the requests
- Cost: One request for each standby.
