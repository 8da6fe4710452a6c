# A former owner kept its role after a takeover

- Status: fixed
- Kind: hang
- Found by: the fleet of a million accounts, whose servers reported 1,000,037 owners
- Symptom: After a takeover, the former owner listed the account as its own and kept its copy for minutes. A login there waited 1.5 s.
  Reads and writes were right, since no standby confirmed its term.
- Cause: The owner attached again while the takeover's write was pending. The standby then closed that feed without a message, on a
  link that stayed open. The new owner's attach and its one hint were lost, and an owner whose feeds follow reads no record.
- Fix: A copy that has become the owner without a hand-over rejects the feed before it closes it. Either that message arrives, or the link fails.
- Test: `FailoverTest.OwnerThatAttachesDuringATakeoverLearnsOfIt`. Without the fix, pauses of 980 to 1,060 ms leave two owners.
- Cost: One message in that race.
