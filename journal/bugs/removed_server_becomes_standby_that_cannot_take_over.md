# A removed server became a standby that could not take over

- Status: fixed
- Kind: hang
- Reproducer: `cluster/removed_server_becomes_standby_that_cannot_take_over.py`
- Found by: the independent check "moves, failover and etcd"
- Symptom: It resumed after `remove-server`. When the owner died, clients got error 1053.
- Cause: Servers identified their peers by name, and a process ignored that its name had passed to another.
- Fix: Each process has a start revision, stored in its incarnation key. Links and the address cache refuse an earlier one, and a process that reads a later one gives up its roles and exits.
- Test: `tests/integration/test_replaced_servers.py::test_removed_process_exits_and_never_becomes_the_standby`
- Cost: One more etcd read for each server every 2 s. The new fields of links and registrations are additive.
