# A queue of TLS handshakes is taken for a blocked port

- Status: fixed
- Kind: promise
- Reproducer: none on real processes
- Found by: the independent check of `c7f2cd31`, in the code
- Symptom: A standby takes over from a healthy owner whose new connections are slow to open.
- Cause: `ReplicaService::is_port_blocked` gave an owner up if no probe was answered in 0.7 s. A probe needs a handshake, which queues behind others on both servers.
- Fix: A process has a handshake backlog for 0.5 s after a step of a handshake has taken 100 ms. The owner's heartbeats report it in a new optional field.
  The standby draws no conclusion while either server has one.
- Test: `ProgressTest.QueueOfHandshakesIsNotTakenForABlockedPort`. The simulator has no TLS, so it does not cover the measurement.
- Cost: A port that is blocked during such a backlog is detected only after it.
