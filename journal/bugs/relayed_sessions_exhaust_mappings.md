# A server that relayed many sessions aborted at `vm.max_map_count`

- Status: fixed
- Kind: crash
- Reproducer: `guards/relayed_sessions_exhaust_mappings.py`
- Found by: The independent check "outside assumptions".
- Symptom: Two gateways with 17,100 sessions lost their link to the owner, and the relay ended.
- Cause: Only SQL sessions counted against the mappings, and each relayed stream has two fibers.
- Fix: The process counts its fibers. It refuses relayed sessions from 75% of its capacity, forwarded ones
  from 95%, and connections on every port from 100%.
- Test: `tests/unit/net/rpc_test.cpp::SessionsAndConnectionsAreRefusedBeforeMappingsRunOut`
- Cost: At the kernel's default, one server relays about 10,000 sessions.
