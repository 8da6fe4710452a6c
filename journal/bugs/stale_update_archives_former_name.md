# An update that spanned a drop or undrop archived the former name last

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: seed 32 of `tests/restores/` on S3
- Symptom: `restore --all` exited with 0 and restored a live account as dropped. Only the account's next listing update corrected the archive, by default hours later.
- Cause: A new name begins a new `Ownership`, but the running update of the old one continued beside the new one's. It then took the new name for outdated, and uploaded a snapshot with its own.
- Fix: An account has one update at a time, across ownerships, and the update of a replaced ownership is cancelled.
- Test: `tests/integration/test_archive_damage.py::test_check_that_spans_a_drop_does_not_archive_the_former_name`
- Cost: A new name waits for the current request of the earlier update.
