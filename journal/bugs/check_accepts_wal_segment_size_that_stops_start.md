# `--check` accepted settings with which the server does not start

- Status: fixed
- Kind: promise
- Reproducer: `operations/check_accepts_wal_segment_size_that_stops_start.py`
- Found by: The independent check of the operator's tools.
- Symptom: `wal_segment_size = "10MB"`, a long socket path and equal addresses passed.
- Cause: Only the start checked them.
- Fix: Loading the configuration does.
- Test: `tests/integration/test_admin_commands.py::test_check_refuses_settings_that_stop_the_start`
- Cost: None.
