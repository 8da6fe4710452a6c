# A move to a server that had been cut off stalled writes for 4.5 s

- Status: fixed
- Kind: promise
- Reproducer: `cluster/cutover_stalls_on_stale_session_connection.py`
- Found by: the independent check "moves, failover and etcd"
- Symptom: `move` reported a pause of a few milliseconds.
- Cause: A connection without streams has no heartbeats. With unacknowledged data it stayed in TCP's retransmission backoff after the partition, and was reused.
- Fix: Every 500 ms a connection reads its TCP state. After two retransmissions in a row it takes no new streams, and it closes once it has none.
- Test: `tests/faults/test_broken_links.py::test_scenario[check_move_after_healed_partition]`
- Cost: Two system calls a second for each RPC connection.
