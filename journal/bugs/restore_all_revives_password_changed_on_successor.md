# `restore --all` revived a password that a successor had replaced

- Status: fixed
- Kind: promise
- Reproducer: `restore_all_revives_password_changed_on_successor.py`
- Found by: the independent check of `7646b781` and its successors
- Symptom: `restore --all --to-time` of a time before an account's loss accepted a password that was replaced after the account's restore.
- Cause: The later credentials came only from the log of the same account identifier, and the successor has another one.
- Fix: The `superseded-` marker names the successor. The restore also applies each successor's credentials, from its log and, if that is incomplete, its newest intact snapshot.
- Test: `tests/integration/test_archived_accounts.py::test_time_before_a_loss_has_the_successors_password`
- Cost: Such a restore can download one more snapshot for each successor. A successor that 0.4.0 has restored has no marker, and a purged one has no credentials left.
