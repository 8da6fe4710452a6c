# A drain waited 60 s for a lost destination

- Status: fixed
- Kind: availability
- Reproducer: the test
- Found by: the fleet of 402 servers, where nine drains took 13 to 29 s and the tenth 65 s
- Symptom: The machine to which a drain was moving an account was destroyed. The move failed after `moves.stall_timeout`, and the next one took 0.1 s. No client waited.
- Cause: A move did not record who had chosen its destination, so the drain's had the timeout of an operator's.
- Fix: The owner remembers the move that it has started itself. It gives that destination up after `replication.rebuild_delay` of failures, like a candidate for a standby, and avoids it in the next choice.
  After a restart of the owner, the longer timeout applies. The fleet was not run again.
- Test: `DrainTest.LostDestinationIsReplacedUnlessAnOperatorHasChosenIt`
- Cost: A drain's copy starts over if its destination is down for 10 to 60 s.
