# A session was ended as silent 1.7 s after a partition had healed

- Status: fixed
- Kind: client error
- Reproducer: `python3 -m faults --kinds isolate_server isolate_etcd --fault-seconds 2`, about once in 30 partitions
- Found by: `test_promises_hold_under_faults[network-2]`
- Symptom: A transaction that began after the cluster was healthy again got error 1213 after 0.42 s.
- Cause: Inferred from the times in the logs. Each direction of a TCP connection has its own retransmission timer, and after a partition of 2 s
  they fire up to 0.5 s apart, 3.0 to 3.7 s after its start. The gateway took the connection for usable once its own data was acknowledged, and resumed a
  moved session on it. The owner's replies and probes still waited, so it took the gateway for silent.
- Fix: A connection that has been in backoff takes no new stream until it has also received data. [The probes](../silent-gateways.md) have since been removed.
- Test: `RpcConnectionTest.TakesNoStreamAfterAnOutageUntilBothDirectionsHaveRecovered`
- Cost: At most one more connection for each outage.
