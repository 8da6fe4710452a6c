# Two simulator seeds stall a transaction for over 2 s without a fault

- Status: open
- Kind: promise
- Reproducer: `tenantdb-simulator --seed 32000980`
- Found by: the simulator
- Symptom: Of seeds 32000001 to 32010000 at `953612d`, 32000980 stalled for 2.26 s and 32008703 for 2.06 s. Two others
  counted as overloaded, and 9,996 passed.
- Cause: Not traced.
- Fix: Not attempted.
- Test: `tests/known_bugs/test_known_bugs.py::test_simulated_transactions_keep_the_stall_bound`, expected to fail
- Cost: None.
