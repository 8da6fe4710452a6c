# An import ignored `--skip-character-set-client-handshake`

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: a follow-up of suspected bugs
- Symptom: The source gives every client the server's character set, whatever its handshake names. The import reported nothing, although tenantdb uses the handshake's, and so would garble that client's text.
- Cause: No variable shows the option.
- Fix: The check connects with `utf8mb3` and with `utf8mb4`, and reads `character_set_client`. Another value is a blocker.
- Test: `tests/imports/test_definitions.py::test_ignored_handshake_charset_is_a_blocker`
- Cost: Such a source needs a restart first.
