# An update of a parent crashed owner and standby after its key's type changed

- Status: fixed
- Kind: crash
- Reproducer: `guards/foreign_key_type_change_crashes_both_copies.py`
- Found by: the independent check of guards and bad input
- Symptom: After the parent became `VARCHAR` beside an `INT` child, an update or delete of it ended both servers.
- Cause: That of `foreign_key_type_change_crashes_insert`.
- Fix: The same.
- Test: `tests/integration/test_foreign_key_types.py::test_checks_and_cascades_convert_values`
- Cost: None.
