# `status --check` passed after the removal of a server with the only copy of an account

- Status: fixed
- Kind: wrong answer
- Reproducer: `operations/status_check_passes_after_forced_server_removal.py`
- Found by: the independent check "operator's tools"
- Symptom: Logins got error 1053, and no account was listed.
- Cause: `status` reached accounts only through registered servers.
- Fix: It also reads the accounts of every removed name.
- Test: `tests/integration/test_directory_conflicts.py::test_status_shows_a_lost_server_after_its_address_is_reused_and_its_removal`
- Cost: None.
