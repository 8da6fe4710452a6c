# A replay assigns a system variable another value

- Status: fixed
- Kind: wrong answer
- Reproducer: `replay_changes_session_variable.py`
- Found by: An independent check of `6337062d`.
- Symptom: After `SET time_zone = DEFAULT` in a transaction, another session's `SET GLOBAL` and a failover, the transaction continues in the new zone.
- Cause: The effects of a statement lacked its own assignments of system variables.
- Fix: They include each value that is not a literal or a user variable, and `SET NAMES DEFAULT`.
- Test: `tests/integration/test_session_recovery.py::test_replay_does_not_assign_a_changed_default`
- Cost: A transaction with such a `SET` gets error 1213 in a failover to or from release 0.4.0.
