# A repeated restore of a lost account omits it unless it has `--to-time`

- Status: open
- Kind: wrong answer
- Reproducer: `repeated_restore_of_lost_account_misses_latest_state.py`
- Found by: the independent check of `6337062d` and its successors
- Symptom: After the first result is dropped, `restore --all` exits with 0 without a live account. Within the archive's lag of that drop, it restores the first result instead.
- Cause: The lost account is superseded from the first restore on. The archive cannot tell a dropped attempt from a customer's drop, or an unarchived drop from a loss.
- Fix: None in the code: ignoring the marker after a drop would revive every dropped customer that was once lost. The procedure now says to wait for the archive, and to pass a `--to-time` from before the first attempt.
- Test: `tests/integration/test_open_restore_bugs.py::test_repeated_restore_of_a_lost_account_has_its_last_commits`, expected to fail
- Cost: None.
