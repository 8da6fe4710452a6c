# One silent name server stopped all accounts

- Status: fixed
- Kind: hang
- Reproducer: `cluster/silent_first_name_server_stops_accounts.py`
- Found by: the independent check "outside assumptions"
- Symptom: With host names in `rpc.advertise`, clients got error 1053.
- Cause: Each connection looked up its host, which took 5 s of its 2 s.
- Fix: Lookups run in the background, and the last result stands in for one that takes over 50 ms or fails.
- Test: `tests/faults/test_host_names.py::test_scenario[check_silent_name_server]`
- Cost: With a slow name server, one connection attempt may use an outdated address.
