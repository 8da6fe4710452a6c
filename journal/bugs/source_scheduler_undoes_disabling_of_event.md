# The source's scheduler undid the disabling of an event in a test

- Status: no bug; the test was wrong
- Kind: test
- Reproducer: In MariaDB alone, disable 60 events with `EVERY 1 SECOND` as a second begins. In 20 rounds, 19 of 1,200 kept the status `ENABLED`.
- Found by: `test_events_of_an_interrupted_fence_are_enabled_again[--no-switch]`, once, on a busy machine
- Symptom: The event was `ENABLED` after the fence's `ALTER EVENT ... DISABLE`, which ran as a second began.
- Cause: When MariaDB starts a run, it stores the event's earlier status. `Switchover::record_opening` detects that and aborts the switch, but the test kills the command before that check.
- Fix: The two tests that kill the command there use an event that is not yet due. Their assertions are unchanged.
- Test: `tests/imports/test_events.py`, the tests with `interrupted_fence` in their names
- Cost: None
