# A relay that is sending does not pass on a reset

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of the session fixes
- Symptom: After one TCP reset on either side of a relay, sessions that were reading results lose their named locks, and get error 1213.
- Cause: A failed send to the gateway closed the owner's stream in an orderly way, which ends the session. A reset by the owner's side waited behind the messages that a slow reader had yet to consume.
- Fix: Both closes pass on the reset, and a blocked send checks its source every 100 ms.
- Test: `RpcTest.RelayPassesOnAResetWhileItWaitsToSend`
- Cost: None.
