# `log show --follow` stayed on a replaced owner

- Status: fixed
- Kind: hang
- Reproducer: `operations/follower_stays_on_replaced_owner.py`
- Found by: The independent check "client histories".
- Symptom: It printed nothing until the partition had healed.
- Cause: Administration requests trusted the copy's cached role.
- Fix: `get_owned_copy`, which a follower calls five times a second, confirms the ownership as a read does.
- Test: `tests/integration/test_admin_commands.py::test_replaced_owner_answers_no_command_from_its_old_state`
- Cost: One round trip to the standby for each command. A command waits where a read would.
