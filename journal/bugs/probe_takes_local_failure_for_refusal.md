# A probe took an etcd timeout or a local connection reset for a refusal

- Status: fixed
- Kind: error
- Reproducer: None.
- Found by: reading
- Symptom: A healthy peer could be given up at once, which caused a needless takeover or removal of a standby.
- Cause: `FailureDetector::probe_peer` counted every failed address lookup, and every error on the shared control
  connection, as a refusal.
- Fix: A failed lookup counts only if the peer's registration is absent. The first error on the shared connection repeats the probe.
- Test: None forces either race.
- Cost: One more connection attempt when the budget for handshakes is used up.
