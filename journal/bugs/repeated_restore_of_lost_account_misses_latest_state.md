# A repeated restore of a lost account omits it unless it has `--to-time`

- Status: fixed
- Kind: wrong answer
- Reproducer: `repeated_restore_of_lost_account_misses_latest_state.py`
- Found by: the independent check of `6337062d` and its successors
- Symptom: After the first result is dropped, `restore --all` exits with 0 without a live account. Within the archive's lag of that drop, it restores the first result instead.
- Cause: The lost account is superseded from the first restore on. The archive cannot tell a dropped attempt from a customer's drop, or an unarchived drop from a loss.
- Fix: `restore --all` first waits for the cluster's drops to be archived. If every result was dropped before it had committed anything, and the cluster still has the lost account, the command fails, and names the account and the `--to-time` of its last commits. It does not restore them by itself, since the drop can be that of an idle customer. The drop of a result that has been used is final, as any other.
- Test: `tests/integration/test_archived_accounts.py::test_repeated_restore_of_a_lost_account_names_the_time_of_its_last_commits`. The reproducer expects the rows instead of a refusal, and so still fails.
- Cost: The command waits for up to 20 s after a drop. If the archive is unwritable for longer, it still takes that account for a lost one.
