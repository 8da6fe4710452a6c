# A server could not start while one of three etcd members was down

- Status: fixed
- Kind: hang
- Reproducer: `cluster/server_cannot_start_with_one_etcd_member_down.py`
- Found by: the independent check "moves, failover and etcd"
- Symptom: It stayed in `starting`, and `directory rebuild` failed too.
- Cause: etcd tells whether access control is enabled by the text of an error. The client took that answer for a failure, tried every member, and returned the last member's error.
- Fix: A request names the error that it expects, and the first member that gives it has answered.
- Test: `tests/integration/test_etcd_member_failures.py::test_server_restarts_without_each_member`
- Cost: None.
