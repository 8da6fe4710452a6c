# An owner whose RPC port was blocked never failed over

- Status: fixed
- Kind: hang
- Reproducer: `cluster/owner_with_blocked_rpc_port_never_fails_over.py`
- Found by: the independent check "moves, failover and etcd"
- Symptom: Clients got error 1053 while `status --check` passed.
- Cause: Heartbeats use the owner's outgoing connections.
- Fix: A router that cannot reach the owner tells the standby. If its own probes fail for 2 s, the standby ends the link, and the usual takeover follows.
- Test: `tests/simulator/tests/progress_test.cpp::ProgressTest.StandbyTakesOverFromAnOwnerThatAcceptsNoConnection`
- Cost: This takeover takes about 3 s, so that slow handshakes cause none.
