# A PHP client with compression lost its connection at the first statement

- Status: fixed
- Kind: promise
- Reproducer: `sessions/php_client_with_compression_is_disconnected.py`
- Found by: the independent check of clients and connectors
- Symptom: With `MYSQLI_CLIENT_COMPRESS`, the login succeeded and the first statement got error 2006.
- Cause: mysqlnd compresses whether or not the server offers it, and the server ignored the flag.
- Fix: Such a login gets error 1235, which names the option. Compression itself remains unsupported.
- Test:
  `tests/integration/test_client_dialects.py::test_login_that_requests_compression_gets_an_error_that_names_it`
- Cost: none
