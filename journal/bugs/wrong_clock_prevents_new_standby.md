# A clock that is wrong by over 60 s prevented every new standby

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: reading
- Symptom: After the loss of its standby, an account kept a witness for ever if the clock of its owner was ahead, or those of the other servers were behind.
- Cause: `accepts_copies` compares the time in a registration with the local clock.
- Fix: `PeerSelector` also dates a registration by the monotonic time of the last read before it changed. A running server rewrites it every 20 s.
- Test: `WitnessTest.StandbyReplacesTheWitnessAlthoughAClockIsWrong`
- Cost: Such a standby comes up to 22 s later. The command-line tool still relies on its own clock when it chooses a server.
