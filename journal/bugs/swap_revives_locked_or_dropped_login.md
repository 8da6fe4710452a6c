# A swap revives a login that the original locked or dropped after the copy was made

- Status: open
- Kind: security
- Reproducer: the test
- Found by: the fix of swap_revives_password_of_original.md
- Symptom: After `restore copy --from-account acme`, the original locks or drops a login. After `account drop acme` and `restore acme --from-account copy`, that login connects again.
- Cause: The swap takes a lock from the dropped original only together with a later password.
- Fix: Not attempted. Locks and drops have no stored time, so the two accounts' states do not show which one changed. A restore also brings a dropped login back on purpose. Repeat these statements after the swap.
- Test: `tests/integration/test_replaced_accounts.py::test_swap_keeps_a_login_of_the_original_disabled`, expected to fail
- Cost: None.
