# The greeting contradicted an account's `autocommit` and `NO_BACKSLASH_ESCAPES`

- Status: fixed
- Kind: loss
- Reproducer: `sql/greeting_ignores_account_defaults.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: After `SET GLOBAL autocommit = 0`, PyMySQL with `autocommit=True` sent no `SET`, and its acknowledged inserts were rolled back at the disconnect. With the default mode `NO_BACKSLASH_ESCAPES`, it escaped its first statement wrongly.
- Cause: The greeting's status flags precede the login name, so they cannot be the account's. PyMySQL ignores the flags of the login's reply.
- Options: A greeting without the autocommit flag makes clients that want `autocommit=False` skip their `SET`, and commit each statement. No value is safe for both.
- Fix: `SET GLOBAL`, `[account_defaults]` and an import's check refuse both values. One that is already stored stays in effect, since applications may rely on it, and the changelog has the step that removes it.
- Test: `tests/integration/test_account_defaults.py::test_refused_statement_changes_nothing`, and `tests/imports/test_definitions.py::test_default_that_the_greeting_cannot_announce_is_a_blocker`
- Cost: Applications must set these two in each session.
