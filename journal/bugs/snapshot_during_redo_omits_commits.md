# A snapshot or `log show` during a restart omitted acknowledged commits

- Status: fixed
- Kind: wrong answer
- Reproducer: `operations/snapshot_during_redo_omits_commits.py`
- Found by: The independent check of client histories.
- Symptom: Both exited with 0.
- Cause: An owner counted as serving before its redo had ended.
- Fix: `get_owned_copy` opens the account as a session does, which waits for the redo.
- Test: `tests/integration/test_admin_commands.py::test_replaced_owner_answers_no_command_from_its_old_state`
- Cost: None.
- Stored data: A snapshot taken during its server's restart may end before the last commits. It is consistent
  as of the sequence that it names.
