# After COM_CHANGE_USER, an old handle ran a new statement

- Status: fixed
- Kind: wrong answer
- Reproducer: `sessions/change_user_reuses_statement_ids.py`
- Found by: the independent check of clients and connectors
- Symptom: An old `UPDATE` handle executed a newly prepared `DELETE`.
- Cause: Statement identifiers restarted at 1.
- Fix: They continue for the life of the connection.
- Test: `tests/integration/test_session_identity.py::test_statement_handle_is_invalid_after_change_user`
- Cost: none
