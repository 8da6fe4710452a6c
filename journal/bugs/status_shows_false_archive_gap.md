# `status` reported an `archive_gap` although the archive had all commits

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: an independent check
- Symptom: For an account with a witness that did not serve, `status` said that the archive lacked every commit before the witness's log. It also said that the predecessor and the witness held all commits, after the witness's disk had been erased.
- Cause: The archiver knows an account's position only while that serves, and returned 0 otherwise. The other statement comes from the record alone.
- Fix: `archive_gap` is null for such an account, and the statement ends with "unless one of those disks was lost".
- Test: `tests/faults/test_recovery_from_archive.py::test_status_shows_no_archive_gap_for_an_account_that_does_not_serve`
- Cost: None.
