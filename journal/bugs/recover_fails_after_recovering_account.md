# `account recover` failed although it had recovered the account

- Status: fixed
- Kind: wrong answer
- Reproducer: `operations/recover_fails_after_recovering_account.py`
- Found by: the independent check "follow-up of operator leads"
- Symptom: Another account had taken the name of one of its logins.
- Cause: The failed claim of the login became the result.
- Fix: It is a warning. The command also refuses to replace an owner that is serving.
- Test: `tests/integration/test_directory_conflicts.py::test_recovery_succeeds_although_another_account_has_taken_a_login`
- Cost: None.
