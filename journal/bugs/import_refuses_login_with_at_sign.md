# An import refused a source login whose name has `@`

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of `d19f8bf8`
- Symptom: `import` and `import --check` failed with "Access denied" for a login such as `importer@old7`, or one with a non-ASCII character. No release had the bug.
- Cause: The check for `--skip-character-set-client-handshake` logged in with `swe7`, from which the source converts the login's name.
- Fix: It logs in with `utf8mb3` and with `utf8mb4`. A source that ignores the handshake gives the wrong one at least once.
- Test: `tests/imports/test_definitions.py::test_source_login_with_special_characters`, `::test_ignored_handshake_charset_is_a_blocker`
- Cost: One more connection.
