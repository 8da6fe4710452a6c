# A limited definer saw and killed its caller's connections

- Status: fixed
- Kind: security
- Reproducer: `clients/definer_sees_and_kills_callers_sessions.py`
- Found by: The independent check of `c7f2cd31`.
- Symptom: Its procedure read other statements' text, and killed them.
- Cause: The process list and `KILL` compared connections with the session's login.
- Fix: Both use the effective login.
- Test: `tests/integration/test_stored_programs.py::test_program_sees_and_kills_only_its_definers_connections`
- Cost: None.
