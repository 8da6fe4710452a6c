# `account discard` deleted two accounts of one name

- Status: fixed
- Kind: loss
- Reproducer: `cluster/discard_deletes_both_accounts_of_one_name.py`
- Found by: the independent check "follow-up of cluster leads"
- Symptom: The current account's only copy was deleted with the old one.
- Cause: Copies were selected by name.
- Fix: One command deletes one account, the one that the directory names last. The reproducer now stops at the refused reuse of the name, so the test declares the server gone with `--servers`.
- Test: `tests/integration/test_directory_conflicts.py::test_command_keeps_the_current_of_two_accounts_with_one_name`
- Cost: None.
