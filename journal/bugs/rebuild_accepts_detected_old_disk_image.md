# A rebuild served an account from a disk image that was known to be old

- Status: fixed
- Kind: wrong answer
- Reproducer: `cluster/rebuild_accepts_detected_old_disk_image.py`
- Found by: the independent check "moves, failover and etcd"
- Symptom: An acknowledged row was missing, without a warning.
- Cause: The flag for an old image was cleared although undecided accounts had not recorded it.
- Fix: The label of each copy that is set aside keeps the flag until the copy gets a role.
- Test: `tests/integration/test_directory_conflicts.py::test_old_image_of_an_undecided_account_needs_recovery`
- Cost: None.
