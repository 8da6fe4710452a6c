# An erased account from after the target time fails `restore --all --to-time`

- Status: open
- Kind: other
- Reproducer: the test
- Found by: an independent check of the fixes for renamed accounts
- Symptom: `account create` makes an account after the target time, and its history is erased. The restore exits with 1, and says that this account's history begins later.
- Cause: Not confirmed. Only a restore stores an account's creation time, so the erasure probably removes the only evidence of it.
- Fix: Not attempted. Without that evidence, omitting the account could hide one that did exist.
- Test: `tests/integration/test_replaced_accounts.py::test_erased_account_from_after_the_target_time_is_omitted`, expected to fail
- Cost: None
