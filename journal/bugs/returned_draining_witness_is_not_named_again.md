# After a draining witness pauses or restarts, the account commits on one disk

- Status: open
- Kind: loss
- Reproducer: Three servers and no archive. The standby is down, and the witness is draining and pauses for 1 s.
- Found by: the independent check of `921c617b`
- Symptom: The witness answers again and `drain` waits for it, but the owner commits alone until a standby returns. The loss of its disk then loses those commits.
  The same happens if a healthy draining witness is given up for a server that has hung less than 1 s before.
- Cause: By reading, `PeerSelector::list_all_witness_servers`, the last resort of a search, excludes draining servers.
- Fix: Not attempted yet. A draining server that still holds a needed log should be a last resort, without keeping the drain of all other servers from ending.
- Test: `tests/faults/test_witness_drain.py::test_draining_witness_logs_commits_again_after_its_restart`
