# `account drop` deleted all data at once

- Status: fixed
- Kind: unsafe default
- Found by: a review of the defaults
- Symptom: One mistyped name deleted a customer's data and history on every copy, with no confirmation and no way back.
- Cause: The drop wrote the account's tombstone.
- Fix: The drop [renames the account](../account-drop.md) and keeps its copies for 7 days. `account undrop` brings it back, and `--purge` deletes it at once.
- Test: `test_account_drop.py`
- Cost: A dropped account keeps its disk space during the grace period.
