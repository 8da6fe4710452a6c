# An account had no default time zone or SQL mode

- Status: fixed
- Kind: wrong answer
- Reproducer: `session_default_cannot_be_configured.sql`
- Found by: The independent check of operations.
- Symptom: A site from a server with other defaults showed shifted times, and got errors from strict mode.
- Cause: Global values were constants, and `SET GLOBAL` gave error 1227.
- Fix: [Defaults that are stored with the account](../account-defaults.md).
- Test: `tests/integration/test_account_defaults.py`
- Cost: One lookup in the catalog cache for each login.
