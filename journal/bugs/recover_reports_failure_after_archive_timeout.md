# `account recover` reported a failure after it had recovered the account

- Status: fixed
- Kind: other
- Reproducer: the test
- Found by: an independent check of the changes to `account recover`
- Symptom: While S3 did not answer, the command exited with 1 and never showed its report of the loss. A regression of `d904110a`.
- Cause: The lookups used up the deadline, so the server did not wait until the account served.
- Fix: That wait has its own timeout.
- Test: `test_recovery_succeeds_while_the_archive_hangs` in `tests/faults/test_recovery_archive_faults.py`
- Cost: Such a recovery still waits for two lookups, 20 s in all.
