# A server with an unreachable IPv6 address was never tried over IPv4

- Status: fixed
- Kind: hang
- Reproducer: `cluster/unreachable_first_address_is_never_skipped.py`
- Found by: the independent check "outside assumptions"
- Symptom: Clients got error 1053.
- Cause: The first address of a host got the whole timeout.
- Fix: The addresses are tried concurrently, 100 ms apart, and the one that worked comes first next time.
- Test: `tests/faults/test_host_names.py::test_scenario[check_unreachable_first_address]`
- Cost: None.
