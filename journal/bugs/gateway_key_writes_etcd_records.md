# A gateway's key could change records in etcd

- Status: fixed
- Kind: security
- Reproducer: `guards/gateway_key_writes_etcd_records.py`
- Found by: the independent check "outside assumptions"
- Symptom: A deletion inside a nested transaction succeeded.
- Cause: etcd before 3.4.42 checks no permission there.
- Fix: A gateway's certificate lacks the key usage that etcd requires, and the gateway reads the directory through servers.
- Test: `tests/integration/test_credentials.py::test_etcd_refuses_gateways_and_monitors_even_without_access_control`
- Cost: A gateway with a new certificate needs `directory.servers`, and one of those servers for each lookup.
- Stored data: Existing gateway certificates keep working, and keep this access. Once all servers are upgraded, set `directory.servers` on each gateway, issue it a new certificate and revoke the old one. `cluster up` does so for a local cluster.
