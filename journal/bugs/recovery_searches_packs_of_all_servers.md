# `account recover` searches the states and packs of all servers

- Status: open
- Kind: availability
- Reproducer: the test
- Found by: the fix of takeover_searches_packs_of_all_servers.md
- Symptom: One recovery read 16 states in a cluster of 5 servers, and 20 in one of 10 (one run each). At 402 servers, the same search did not end within 90 s when many ran at once. It has a timeout of 30 s. A recovery was not run at that size.
- Cause: `HistoryOffloader::find_latest_chain()` calls `find_latest_state()`, which reads every server's state and lists its packs.
- Fix: Not attempted. A takeover may stop at the start of the witness's log, which has the rest. A recovery has no such bound, so a search that ends too early would discard archived commits.
- Test: `tests/restores/test_request_counts.py::test_recovery_reads_no_state_of_another_server`, expected to fail
- Cost: None.
