# A restore filled the disk and failed other accounts' commits

- Status: fixed
- Kind: promise
- Reproducer: `operations/restore_fills_disk_and_fails_other_accounts.py`
- Found by: the independent check of the operator's tools
- Symptom: On a disk that was 74% full, another account got error 1021 until the restore failed.
- Cause: The replay appended its records as a replica does, which may use half of the margin.
- Fix: The replay checks the headroom before each batch.
- Test: `tests/integration/test_disk_faults.py::test_replay_of_a_restore_leaves_the_headroom_free`
- Cost: None.
