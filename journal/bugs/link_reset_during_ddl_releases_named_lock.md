# A lost reply of DDL releases the session's named locks

- Status: fixed
- Kind: promise
- Reproducer: `link_reset_during_ddl_releases_named_lock.py`
- Found by: An independent check of `6337062d`.
- Symptom: After a reset of the gateway's link, another session gets the lock, and the holder error 1213.
- Cause: The receipt of every statement that commits at its end claimed a change of the session's state.
- Fix: Only DDL on temporary tables, or under `LOCK TABLES`, does.
- Test: `tests/integration/test_session_recovery.py::test_lost_reply_of_a_schema_change_keeps_locks_and_temporary_tables`
- Cost: None.
