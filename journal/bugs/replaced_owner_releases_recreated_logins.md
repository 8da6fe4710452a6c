# A former owner deleted the names of logins that had been created again

- Status: fixed
- Kind: wrong answer
- Reproducer: `sessions/replaced_owner_releases_recreated_logins.py`
- Found by: the independent check of client histories
- Symptom: The owner was paused during `DROP USER`. After it resumed, acknowledged logins got error 1045, and
  another account could take their names.
- Cause: The release relied on key locks that existed only on its own server.
- Fix: Each attempt reads the directory's entry, confirms the ownership, and deletes only that revision.
- Test: `tests/integration/test_login_names.py::test_owner_changes_while_drop_user_frees_names`
- Cost: One confirmation for each name.
- Stored data: A login that `SHOW GRANTS` knows but that gets error 1045 must be dropped and created again.
