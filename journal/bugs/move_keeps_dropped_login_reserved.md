# A move during DROP USER kept the login's name reserved

- Status: fixed
- Kind: promise
- Reproducer: `sessions/move_keeps_dropped_login_reserved.py`
- Found by: the independent check of clients and connectors
- Symptom: Another account got error 1396 for a dropped name.
- Cause: The release follows the commit, and `kNotOwner` between them became a note.
- Fix: The statement's outcome lists the names. The owner that answers from it releases them, after a failover too.
- Test: `tests/integration/test_login_names.py::test_owner_changes_while_drop_user_frees_names`
- Cost: none
