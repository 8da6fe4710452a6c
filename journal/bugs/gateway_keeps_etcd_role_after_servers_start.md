# A gateway's key could grant itself write access on an empty etcd

- Status: fixed
- Kind: security
- Reproducer: `guards/gateway_keeps_etcd_role_after_servers_start.py`
- Found by: the independent check "follow-up of operator leads"
- Symptom: It kept that access after a server had enabled access control.
- Cause: An etcd without access control accepts every request.
- Fix: A gateway's certificate lacks the key usage that etcd requires, and the gateway reads the directory through servers. The reproducer now stops at its first step, because etcd refuses the key.
- Test: `tests/integration/test_credentials.py::test_etcd_refuses_gateways_and_monitors_even_without_access_control`
- Cost: A gateway with a new certificate needs `directory.servers`, and one of those servers for each lookup.
- Stored data: Existing gateway certificates keep working, and keep this access. Once all servers are upgraded, set `directory.servers` on each gateway, issue it a new certificate and revoke the old one. `cluster up` does so for a local cluster.
