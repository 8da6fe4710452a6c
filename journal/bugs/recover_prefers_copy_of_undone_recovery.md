# `account recover` chose an abandoned copy if the newest lineage had no commit in the other one

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: an independent check of the changes to `account recover`
- Symptom: A server has a set-aside copy and a removed standby. A recovery served the former if the account had been idle since the last recovery, or was undecided. After an undone recovery, this was a regression of `6f002cdd`.
- Cause: `is_later_copy()` compared only the recovery counts of the last commits, and the adoption of an undecided account only sequences.
- Fix: Both use one function, which first asks `classify_lineage()`. For a copy without a log, it uses the flag that the comparison with the owner has set.
- Test: `test_recovery_skips_the_copy_of_an_undone_recovery` and `test_recovery_prefers_the_newest_lineage` in `tests/faults/test_recovery_lineage.py`
- Cost: None. See the limits in [recovery.md](../recovery.md).
