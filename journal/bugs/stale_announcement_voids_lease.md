# After a rebuild of the directory, a server took its predecessor for its clone

- Status: fixed
- Kind: hang
- Reproducer: the test
- Found by: an independent check of [the announcements of successors](paused_original_serves_beside_its_clone.md), which caused it
- Symptom: A server with a new disk started beside an empty etcd, which was then rebuilt. In the next outage of etcd, its accounts with one copy stopped after 3 s.
- Cause: Its incarnation was a revision of the empty etcd, and so below the one that the lost process had announced to the peers.
- Fix: A process announces and compares the revision of its latest registration, which every rebuild raises.
- Test: `tests/integration/test_server_lease.py`
- Cost: None.
