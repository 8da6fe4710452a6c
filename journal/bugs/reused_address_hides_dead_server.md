# Commands for a lost server reached the one that had taken its address

- Status: fixed
- Kind: wrong answer
- Reproducer: `operations/reused_address_hides_dead_server.py`
- Found by: the independent cluster check
- Symptom: `status` showed the lost server as ready, and `drain` drained the other.
- Cause: Administration requests did not name their server.
- Fix: They do, and any other process refuses them.
- Test: `tests/integration/test_directory_conflicts.py::test_status_shows_a_lost_server_after_its_address_is_reused_and_its_removal`
- Cost: None.
