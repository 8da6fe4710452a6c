# `account recover` served an older account of the same name

- Status: fixed
- Kind: wrong answer
- Reproducer: `cluster/recover_serves_older_account_of_same_name.py`
- Found by: the independent check "follow-up of cluster leads"
- Symptom: Clients got the older account's rows.
- Cause: It compared the sequences of different accounts.
- Fix: It takes the account that the directory names, or else the latest. The reproducer now stops at the refused reuse of the name, so the test declares the server gone with `--servers`.
- Test: `tests/integration/test_directory_conflicts.py::test_command_keeps_the_current_of_two_accounts_with_one_name`
- Cost: None.
