# A gateway kept routing a name to an account that was set aside

- Status: fixed
- Kind: hang
- Reproducer: `cluster/gateway_keeps_route_to_set_aside_account.py`
- Found by: the independent check "follow-up of cluster leads"
- Symptom: Logins got error 1053.
- Cause: Only a tombstone ended a cached route.
- Fix: A later record of another account under that name ends it too.
- Test: `tests/integration/test_directory_conflicts.py::test_account_that_lost_its_name_stops_serving`
- Cost: None.
