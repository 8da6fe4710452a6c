# `restore NEW` of the latest state abandons an event's run that has committed

- Status: open
- Kind: promise
- Reproducer: `latest_restore_abandons_event_run.py`
- Found by: the independent check of `6337062d` and its successors
- Symptom: The run stays half done in the new account, and only the server's log shows it.
- Cause: `begin_restored_account` replaces the session key, which also signs the run's stored state.
- Fix: Not attempted. The key must change, so that no resume token of the original is valid. The stored states need a new signature, or a key of their own.
- Test: `tests/integration/test_open_restore_bugs.py::test_restore_of_the_latest_state_continues_a_run`, expected to fail
- Cost: None.
