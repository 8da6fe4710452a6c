# An unreadable archive blocked a recovery that had a complete witness

- Status: fixed
- Kind: hang
- Reproducer: the test
- Found by: an independent check of `c697e910`, which caused it
- Symptom: The witness supplies every acknowledged commit, and S3 answers listings but fails reads. Each `account recover` failed with "cannot add the archived commits that the copy lacks".
- Cause: `recover_log()` failed whenever it could not read the archive's end.
- Fix: After a complete witness's log, such an archive counts as unreachable. A failed read of commits that are known to be later still fails the recovery.
- Test: `test_recovery_with_a_complete_witness_needs_no_archive` in `tests/faults/test_recovery_archive_faults.py`
- Cost: If the witness's disk is an undetected old image, the recovery omits the later commits of an unreadable archive, as in a total outage.
