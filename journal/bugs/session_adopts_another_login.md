# An open session took another login's privileges

- Status: fixed
- Kind: security
- Reproducer: `guards/session_adopts_another_login.py`
- Found by: the independent check of guards and bad input
- Symptom: After its login was dropped or recreated, or a more specific host was added, a session got the grants of
  the login that now matched.
- Cause: The session matched its name and address again at each catalog change.
- Fix: `CREATE USER` gives each login a random identifier. A session keeps the host and identifier that it
  authenticated with, on every owner. Logins of earlier releases have the identifier 0.
- Test: `tests/integration/test_session_identity.py::test_session_never_adopts_another_login`
- Cost: One added field in stored logins and three in exported settings.
