# `certificate revoke` deleted the second authority's list

- Status: fixed
- Kind: promise
- Reproducer: `operations/revoke_drops_second_revocation_list.py`
- Found by: The independent check "outside assumptions".
- Symptom: While the authority was being replaced, servers with new certificates no longer started.
- Cause: Only the file's first list was read, and it replaced the file.
- Fix: The list that the authority signed is extended, and the others are kept.
- Test: `tests/integration/test_admin_commands.py::test_revocation_keeps_the_other_authoritys_list`
- Cost: None.
