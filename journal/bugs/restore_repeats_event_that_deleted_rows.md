# A restore let an event delete the same rows again

- Status: fixed
- Kind: loss
- Reproducer: the tests
- Found by: the independent check of `c7f2cd31`
- Symptom: After a restore to a time before an event's run, the event ran again at once. A run that was active during an in-place restore kept writing.
- Cause: The restore copied the earlier timers and runs.
- Fix: Every restore to an earlier point derives the timers from the restored definitions and the present time, and removes the runs. An in-place restore keeps the due times of the live timers. A run whose record a restore has removed fails at its next commit.
- Test: `tests/integration/test_restored_events.py`
- Cost: A restored account with enabled events has one more commit. A snapshot file whose account no longer exists counts as the latest state, so its overdue events run.
