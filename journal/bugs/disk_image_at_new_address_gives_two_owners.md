# An image of a hung server's disk started beside it, and both acknowledged commits

- Status: fixed
- Kind: loss
- Reproducer: `cluster/disk_image_at_new_address_gives_two_owners.py`
- Found by: the independent check "moves, failover and etcd"
- Symptom: With one copy, the rows that the original acknowledged after it resumed were missing.
- Cause: Silence freed a name for any known disk. Servers identified their peers by name, and a process ignored that its name had passed to another.
- Fix: A name passes to another address only after an orderly stop, a refused connection or `remove-server --force`. Each start is noted on the disk and in the registration, so the original cannot return after its image has run. Each process has a start revision, stored in its incarnation key. Links and the address cache refuse an earlier one, and a process that reads a later one gives up its roles and exits.
  A hung server that is replaced at its own advertised address has [a later fix](hung_server_replaced_at_own_address_loses_commits.md).
- Test: `tests/integration/test_replaced_servers.py::test_image_replaces_a_silent_server_only_after_the_loss_is_accepted`
- Cost: A disk whose machine has crashed and is unreachable needs `remove-server --force` before it starts at another address. Registrations of earlier releases are not protected. One more etcd write at each start.
