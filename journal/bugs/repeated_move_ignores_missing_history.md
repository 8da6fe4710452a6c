# A repeated `move` succeeded at once although history was missing

- Status: fixed
- Kind: promise
- Reproducer: `cluster/repeated_move_ignores_missing_history.py`
- Found by: the independent check "moves, failover and etcd"
- Symptom: The source was then removed, with the only history.
- Cause: The command followed the fetch only if it had copied bytes itself.
- Fix: A snapshot includes the whole history, so a copy has it before it is published. The command always asks the destination.
- Test: `tests/integration/test_move_history.py::test_history_survives_the_loss_of_the_source_at_the_switch`
- Cost: None.
