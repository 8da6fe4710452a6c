# `restore NEW` of the latest state abandons an event's run that has committed

- Status: fixed
- Kind: promise
- Reproducer: `latest_restore_abandons_event_run.py`
- Found by: the independent check of `6337062d` and its successors
- Symptom: The run stays half done in the new account, and only the server's log shows it.
- Cause: `begin_restored_account` replaces the session key, which also signs the run's stored state.
- Fix: An event's session does not check the signatures of its state. They protect a state that a gateway has held, and an event's comes from the account's own storage.
- Test: `tests/integration/test_restored_events.py::test_restore_of_the_latest_state_continues_a_run`
- Cost: None.
