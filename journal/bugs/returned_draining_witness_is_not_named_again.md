# After a draining witness pauses or restarts, the account commits on one disk

- Status: fixed
- Kind: loss
- Reproducer: Three servers and no archive. The standby is down, and the witness is draining and pauses for 1 s.
- Found by: the independent check of `921c617b`
- Symptom: The witness answers again and `drain` waits for it, but the owner commits alone until a standby returns. The loss of its disk then loses those commits.
  The same happens if a healthy draining witness is given up for a server that has hung less than 1 s before.
- Cause: `PeerSelector::list_all_witness_servers`, the last resort of a search, excludes draining servers.
- Fix: The last resort includes a draining server on which the record names a former witness's log, since its drain waits for the account anyway.
  A drain of all other servers releases those logs, so it still ends. A search for the successor of a draining witness that answers no longer counts it as a failed server,
  and considers no other draining one, or two of them would succeed each other for ever. Allowing every draining server was rejected: one whose `drain` has returned is about to be stopped.
- Test: `tests/faults/test_witness_drain.py::test_draining_witness_logs_commits_again_after_its_restart`, `WitnessDrainTest.WitnessIsNamedAgainAfterAPause` and `WitnessIsNamedAgainIfItsSuccessorStoresNothing`
- Cost: A draining server whose log was empty is not named again, since its drain has ended.
