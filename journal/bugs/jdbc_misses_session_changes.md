# Connector/J misses `USE` and `SET auto_increment_increment`

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: The independent check of clients.
- Symptom: With `rewriteBatchedStatements`, after `SET auto_increment_increment = 5`, `getGeneratedKeys()` of a
  multi-row `INSERT` gives consecutive ids although the rows' ids are 5 apart. After `setCatalog()` and `USE other`,
  the driver's pool gives the next borrower that database.
- Cause: The driver learns both from session tracking, which the handshake did not offer.
- Fix: OK packets report the default database and the tracked variables, as MariaDB's do. Drivers set the tracking
  variables at each login, which an owner of `f901cce` refuses with error 1193. Each server therefore states its support in
  its registration, and a process withholds the capability while it reads a registration without it. Rewriting the
  drivers' `SET` in the gateway was rejected: an old owner would then report nothing to a driver that relies on it.
- Test: `tests/integration/test_drivers.py::test_jdbc_tracks_the_session`, `tests/integration/test_session_tracking.py`
- Cost: Each process lists the servers at its start, and reads one registration a second during an upgrade. Connections
  from before the last server's upgrade stay without tracking.
- Stored data: An application may have stored a generated key that belongs to another row or to none.
