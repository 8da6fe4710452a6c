# No process logged `remove-server`

- Status: fixed
- Kind: other promise
- Reproducer: `remove_server_is_not_logged.py`
- Found by: the review of operations
- Symptom: No log recorded a removal, not even one with `--force`, which accepts the loss of commits.
- Cause: The command writes to etcd itself, so that it works while no server runs.
- Fix: It then reports the removal to the first server that answers, and says so if none does.
- Test: `tests/integration/test_fleet.py::test_drained_server_is_replaced_by_a_gateway`
- Cost: One more request.
