# A takeover by a server that had been cut off stalled writes for 4 s

- Status: fixed
- Kind: promise
- Reproducer: `cluster/failover_after_healed_partition_stalls_writes.py`
- Found by: the independent check "client histories"
- Symptom: The takeover took 0.55 s, but the gateway's clients went on waiting.
- Cause: A connection without streams has no heartbeats. With unacknowledged data it stayed in TCP's retransmission backoff after the partition, and was reused.
- Fix: Every 500 ms a connection reads its TCP state. After two retransmissions in a row it takes no new streams, and it closes once it has none.
- Test: `tests/faults/test_broken_links.py::test_scenario[check_move_after_healed_partition]`
- Cost: Two system calls a second for each RPC connection.
