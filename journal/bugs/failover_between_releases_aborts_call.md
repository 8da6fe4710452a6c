# A failover to or from release 0.4.0 ends a `CALL` in a transaction

- Status: fixed
- Kind: upgrade
- Reproducer: `failover_between_releases_aborts_call.py`
- Found by: An independent check of `6337062d`.
- Symptom: Error 1213, or a closed connection after the call's earlier commits.
- Cause: A replay compares a hash of the call's state, which had gained two fields.
- Fix: They are written only if they differ from the session's settings, which a decoder assumes without them.
- Test: `tests/upgrade/test_rolling_upgrade.py::test_call_survives_a_failover_between_versions`
- Cost: None.
