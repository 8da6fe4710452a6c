# `restore --all --to-time` revived a password after a swap under an intermediate name

- Status: fixed
- Kind: security
- Reproducer: the test
- Found by: an independent check
- Symptom: After the target time, an account is renamed twice. A restored copy takes its second name and gets a new password. The restore accepts the replaced one.
- Cause: `NameHistory::list_successors()` went from an account's first name directly to its last one.
- Fix: It follows the account's names in their order, up to the first that a related account has taken over. Names that a copy had before its swap are not followed.
- Test: `tests/integration/test_replaced_accounts.py::test_swap_under_an_intermediate_name_supplies_its_password` and `test_name_from_before_a_swap_supplies_no_password`
- Cost: The planning keeps each account's names in memory. As with the first name, any related copy under an intermediate name counts as the replacement.
