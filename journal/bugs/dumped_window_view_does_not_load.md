# MariaDB refused a dumped view with a named window

- Status: fixed
- Kind: promise
- Reproducer: `sql/dumped_window_view_does_not_load.py`
- Found by: the independent check "applications and outside suites"
- Symptom: Loading the dump gave error 4013.
- Cause: `OVER w` was printed as `over (w)`, which cannot name a window with a frame.
- Fix: A bare name is printed without parentheses.
- Test: `tests/integration/test_stored_meaning.py::test_dumped_view_loads_in_mariadb`
- Cost: none
- Stored data: To correct the text of an existing view, run its `SHOW CREATE VIEW` output with `CREATE OR
  REPLACE`.
