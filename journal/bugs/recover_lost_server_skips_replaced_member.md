# `account recover --lost-server` skipped accounts that waited for a replaced member

- Status: fixed
- Kind: hole
- Reproducer: the test
- Found by: an independent check
- Symptom: The command exited with status 0, and those accounts did not serve.
- Cause: [The wait for that member](image_after_delayed_takeover.md) was new, and `list_dependent_accounts()` did not know of it.
- Fix: It lists them too, unless they have stopped for another reason.
- Test: `tests/faults/test_second_failure.py::test_recovery_of_a_lost_server_includes_accounts_that_wait_for_a_replaced_member`
- Cost: none
