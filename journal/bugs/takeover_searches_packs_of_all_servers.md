# A witness's takeover searched the packs of all servers, and never ended in a large cluster

- Status: fixed
- Kind: availability
- Reproducer: the test
- Found by: a run with 402 servers and a million accounts
- Symptom: After the loss of two machines, none of 2,481 accounts with only a witness was taken over within 90 s. The searches sent 33,000 reads a second, and went on after the machines had returned.
- Cause: Each search read every server's state and recent packs. It read all packs of a server that had joined in the last hours, since its state allowed any account in earlier packs. Nothing cancelled it.
- Fix: The takeover first reads only the states and packs of the account's own servers. That suffices if they lead, without a gap after the segments, to the witness's log and to the last commit that the owner has published. A server that starts without packs publishes that it has no earlier ones. The full search checks for cancellation before each server.
- Test: `tests/restores/test_request_counts.py::test_takeover_reads_no_state_of_another_server`
- Cost: One listing at a server's first start. The full search remains for `account recover`, for a standby that lacks archived commits, and for an account whose former owner's packs are needed or whose archive ends too early. An account with packed commits still reads its owner's pack indexes since its last segment. [With 402 servers](../fleet-archive.md#after-the-fixes), 98 takeovers ended within 13 s, and each read about 1,070 indexes.
