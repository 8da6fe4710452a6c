# A failover ended a call that had set a named time zone

- Status: fixed
- Kind: promise
- Reproducer: `clients/failover_ends_call_that_sets_time_zone.py`
- Found by: The independent check of `c7f2cd31`.
- Symptom: The call ended half done with error 2013, if it had a transaction open. `div_precision_increment` had the same effect.
- Cause: The new owner compiled the procedure under the changed settings, so its replay had other steps.
- Fix: The exported call holds the settings that each activation was compiled under. One from release 0.4.0 lacks them, and is compiled as before.
- Test: `tests/integration/test_program_recovery.py::test_call_that_changes_its_typing_survives_a_failover`
- Cost: Up to four bytes for each exported activation.
