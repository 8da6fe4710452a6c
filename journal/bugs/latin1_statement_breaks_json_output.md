# A latin1 statement made JSON output invalid

- Status: fixed
- Kind: wrong answer
- Reproducer: `operations/latin1_statement_breaks_json_output.py`
- Found by: the independent check of the operator's tools
- Symptom: A non-ASCII identifier appeared as raw bytes in `account sessions --json` and in the slow query log.
- Cause: The redaction copied identifiers unconverted.
- Fix: The log converts them from the session's character set, and the listing replaces invalid bytes.
- Test: `tests/integration/test_client_dialects.py::test_account_sessions_prints_valid_json_without_literals`
- Cost: none
