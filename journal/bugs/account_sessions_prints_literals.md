# account sessions printed a password

- Status: fixed
- Kind: security
- Reproducer: `guards/account_sessions_prints_literals.py`
- Found by: the independent check of guards and bad input
- Symptom: With `NO_BACKSLASH_ESCAPES` or sjis, a literal after one that ended in the byte 0x5C was shown.
- Cause: The redaction assumed the default mode and character set.
- Fix: The listing ends a statement where dialects could disagree about the end of a quotation. The session's
  dialect would not do: a prepared statement has its own, and a command can change it between its statements.
- Test: `tests/integration/test_client_dialects.py::test_account_sessions_prints_valid_json_without_literals`
- Cost: `account sessions` omits the text after an escaped quote.
