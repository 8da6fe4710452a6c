# `account recover --lost-server` demanded a second complete copy

- Status: fixed
- Kind: availability
- Reproducer: the test
- Found by: reading
- Symptom: With three copies, two servers lost and the third restarted, it recovered nothing, and asked for the start of the other lost server.
- Cause: `choose_survivor` refused for every complete copy that was down.
- Fix: It refuses only if no complete copy is running.
- Test: `tests/faults/test_second_failure.py::test_recovery_of_a_lost_server_needs_only_one_complete_copy`
- Cost: As with two copies, an old image of the remaining disk is then not detected, which the output says.
