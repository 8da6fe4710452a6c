# A label was written under a thread lock

- Status: fixed
- Kind: hang
- Reproducer: the test
- Found by: an independent check of the changes to `account recover`
- Symptom: The server logged "suspension under a thread lock" when it adopted a set-aside copy. Another task on that thread could have deadlocked.
- Cause: `RetiredCopies::take_copy()` reset `has_diverged` and waited for the WAL. The controller's constructor calls it under a thread lock.
- Fix: The controller's next step resets the flag.
- Test: the undecided cases of `test_recovery_prefers_the_newest_lineage` in `tests/faults/test_recovery_lineage.py` first showed it; `test_adoption_of_a_diverged_copy_suspends_under_no_lock` there is its test
- Cost: None
