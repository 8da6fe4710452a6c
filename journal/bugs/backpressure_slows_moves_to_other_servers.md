# A standby's backpressure slows moves to other servers

- Status: fixed
- Kind: speed
- Reproducer: Three servers with a `checkpoint_size` of 4 MiB. The syncs of one standby's data disk take 50 ms longer, and an account inserts rows of 200 kB. An idle account of 105 MB moves to the third server.
- Found by: a tester of `aff01b7b`
- Symptom: The move took 24 to 32 s instead of 0.3 s.
- Cause: `LinkWindow` counted a commit's whole wait as congestion of the link, also the part for [backpressure](../replica-backpressure.md). All moves of the server then yielded.
- Fix: The wait for the window counts from the end of the backpressure. The move took 0.3 to 0.6 s in four runs on a loaded machine.
- Test: `OverloadTest.BackpressureDoesNotSlowAMoveToAnotherServer`
- Cost: None. Commits that fill the window when the backpressure ends still count as congestion.
