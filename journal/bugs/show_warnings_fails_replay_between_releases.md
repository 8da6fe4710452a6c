# `SHOW WARNINGS` fails a transaction's replay between 0.4.0 and this release

- Status: open
- Kind: other
- Reproducer: the test
- Found by: an independent check of the reply's hash
- Symptom: A transaction has run `SHOW WARNINGS` or `SHOW INDEX`. Its owner fails, and the standby runs the other release. The transaction is rolled back with error 1213.
- Cause: The types of those results' columns differ between the releases, and a replay requires the same reply.
- Fix: Not attempted, since it would keep 0.4.0's column types only for that release's replies. The upgrade steps name the error.
- Test: `tests/upgrade/test_show_replay.py`, which needs `OLD_TENANTDB` and is expected to fail
- Cost: None
