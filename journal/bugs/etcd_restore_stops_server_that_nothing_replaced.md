# A restore of etcd stopped a server that nothing had replaced

- Status: fixed
- Kind: hang
- Reproducer: `cluster/etcd_restore_stops_server_that_nothing_replaced.py`
- Found by: the independent cluster check
- Symptom: The server had restarted while etcd was empty. After a later restore of an older backup it exited as replaced.
- Cause: A regression of the fencing of replaced processes: its start revision from the empty etcd was below that of its predecessor in the backup.
- Fix: A successor must have started after the process's latest registration.
- Test: `tests/unit/cluster/registry_test.cpp::RegistryTest.OnlyAProcessFromAfterTheIncarnationIsAReplacement`
- Cost: None.
