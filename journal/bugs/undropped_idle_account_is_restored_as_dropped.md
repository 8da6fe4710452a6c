# The undrop of an idle account was not archived

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: `restore --all` restored a live account as a dropped one.
- Cause: Snapshots of one commit were in the order of their keys, in which epoch 0x10 precedes 0x2.
- Fix: The chain sorts them by epoch and upload time, for the writer and the restore alike.
- Test: `tests/integration/test_archived_accounts.py`, `test_undrop_is_archived_after_the_epoch_has_gained_a_digit`
- Cost: None.
