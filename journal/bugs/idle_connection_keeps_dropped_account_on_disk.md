# An idle connection kept a dropped account's files on the disk

- Status: fixed
- Kind: promise
- Reproducer: `operations/idle_connection_keeps_dropped_account_on_disk.py`
- Found by: the independent check of the operator's tools
- Symptom: The owner's data files and change logs remained until a gateway's client sent a statement.
- Cause: A session refers to its copy, and `account drop` closed none.
- Fix: It closes all sessions of the account.
- Test: `tests/integration/test_session_identity.py::test_idle_session_keeps_no_file_of_a_dropped_account`
- Cost: none
