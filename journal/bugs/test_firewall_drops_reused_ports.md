# The tests' firewall cuts a connection between two healthy members

- Status: no bug; the test was wrong
- Kind: test
- Reproducer: In the fault test's network namespace, set `net.ipv4.ip_local_port_range` to `40000 40599`. Then run
  `python3 -m faults DIRECTORY --accounts=2 --max-stall=2 --faults=40 --fault-seconds 2.6 --kinds isolate_server`.
- Found by: `test_stall_bound_holds_under_each_single_fault`, and 2 of about 330 isolations of a server
- Symptom: Some clients of a healthy server waited for 3.1 or 3.4 s. Once, all clients waited for 2.14 s.
- Cause: The firewall attributed a pair of ports to a member for 20 s after that member's last packet on it. Linux can give the same source port to another member's connection sooner.
  Isolating the first member then also dropped all packets to the second on that connection, which is a second fault. TCP's fourth retransmission ended the stall.
- Fix: A connection's SYN removes its ports from the other members' sets. No limit, workload or seed has changed.
- Test: `tests/faults/test_partitions.py`
- Cost: None

## Evidence

The history of the stall of 3.1 s was kept, but not its ports. The stalled read returned the rows of the first 5 ms after it began, and the stalled increment held its row lock on the new owner.
So both requests had arrived, and only their replies were late. The same server's inserts, which may use another connection, went on. The account committed throughout, so it was not idle.
The stall began at a switch because that server first forwarded its sessions then.

With 600 source ports, these are the isolations that exceeded the bound of 2 s. They include both symptoms.

| Server's code | Former firewall | Fixed firewall |
|---|---|---|
| `f6c4969b`, before [the changes that were suspected](../waiting-clients.md) | 8 of 50 | 0 of 50 |
| `33fc1b90` | 9 of 80 | 0 of 160 |
