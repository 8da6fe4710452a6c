# A full link made the source of a move take the account back

- Status: fixed
- Kind: promise
- Reproducer: `simulator_test --gtest_filter='FullLinkTest.HandOverCompletes*'`
- Found by: the simulator, seed 5692 shortly after `e0408abe`
- Symptom: Without a fault, a move to a standby failed with "the destination was lost during the cutover", and the source took over.
- Cause: The destination answers a hand-over by attaching to the source, on its own outgoing link. A neighbour's commit that enters that link after the last probe delays the attach
  beyond `moves.switch_timeout`. One direction is enough. Before its takeover the source got the record that the destination had stored, which shows that it serves, but kept its timer.
- Fix: A stored record cancels that timer, as it already did if it arrived before the timeout. The source then watches the new owner like any standby.
  No message and no write is new, and a takeover remains a conditional write.
- Test: `FullLinkTest.HandOverCompletesWhileTheStandbyFillsItsLinkToTheSource` starts a commit of 1.5 MB on a link of 2 MB/s at 20 points of a move. Four of them failed before.
  Seed 5692 no longer has that schedule, and passed before the fix too.
- Cost: The account's writes wait for the attach. If the destination stores the record and sends heartbeats but never attaches, the source takes over after the feed's timeout, 1.3 s, instead of 0.4 s.
  A link that holds the attach for that long, or an etcd that stores nothing within 0.4 s, can still change roles.
