# A failover ends a call that has set a named time zone

- Status: open
- Kind: promise
- Reproducer: `clients/failover_ends_call_that_sets_time_zone.py`
- Found by: The independent check of `c7f2cd31`.
- Symptom: The call ends half done with error 2013, if it has a transaction open. `div_precision_increment` has the same effect.
- Cause: The new owner compiles the procedure under the changed settings, so its replay has other steps.
- Fix: Not attempted. The exported call must hold the settings of its compilation.
- Test: `tests/integration/test_open_call_bugs.py::test_call_that_sets_the_time_zone_survives_a_failover`, expected to fail
- Cost: None.
