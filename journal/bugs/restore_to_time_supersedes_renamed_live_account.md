# `restore --all --to-time` marked a live, renamed account as lost

- Status: fixed
- Kind: loss
- Reproducer: `restore_to_time_supersedes_renamed_live_account.py`
- Found by: the independent check of `6337062d` and its successors
- Symptom: On the cluster's own archive, it created an outdated second account and marked the live one as superseded. A later restore omitted the live one, and an erasure of the second one deleted its backup.
- Cause: The restore looked for an account only by its name at the target time.
- Fix: It also looks up the account's identifier in the directory, and leaves a live account alone. An erasure never purges a renamed live account.
- Test: `tests/integration/test_restore_all.py::test_earlier_time_leaves_an_undropped_account_alone`
- Cost: One more read of the directory for each restored account.
