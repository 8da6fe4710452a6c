# Clients waited for a cut link although another server reached the owner

- Status: fixed
- Kind: hang
- Reproducer: `cluster/cut_link_finds_no_relay.py`
- Found by: the independent check "client histories"
- Symptom: Clients of the former standby waited 12.5 s. With one copy, a gateway waited for the whole cut.
- Cause: Only the account's own servers could be relays.
- Fix: Without a standby, the router also asks through three ring successors of the owner. It names the owner first, so that the relay can look up its address.
- Test: `tests/simulator/tests/progress_test.cpp::ProgressTest.GatewayRelaysThroughAServerWithoutACopy`
- Cost: One more round trip to find a relay, and one etcd read every 10 s for each silent owner.
