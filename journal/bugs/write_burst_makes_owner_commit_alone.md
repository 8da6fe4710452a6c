# Writes that outrun the replication link make the owner commit alone

- Status: fixed
- Kind: promise
- Reproducer: `write_burst_makes_owner_commit_alone.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: With all servers healthy, 24 connections that updated large rows on a link of 100 Mbit/s made the owner remove its standby and each witness.
  After one crash of the owner, the account then needed `account recover`.
- Cause: Nothing bounded the sequenced bytes that a link had yet to carry, and `OutgoingFeed::check_stall` failed a feed that acknowledged at the link's full rate.
  A new witness's first records met the same timeout, and `PeerClassifier` took the owner's own queue for a slow peer.
- Fix: Commits wait for a [window of each link](../replication-window.md). The timeout restarts while the link makes progress towards the feed's records.
  Round trips on a busy link exclude no peer, and new exclusions have a rate limit.
- Test: `OverloadTest` in `tests/simulator/tests/overload_test.cpp`, `PeerClassifierTest`, and the simulator's seeds without faults, which now overload a shared link and must change no role
- Cost: A standby with a hung disk is removed after up to 1.75 s instead of 1 s while large commits are in flight.
