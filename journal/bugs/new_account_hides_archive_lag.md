# The archive's lag stayed low for a new account while an upload hung

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: `test_cluster_destroyed_under_load_is_restored_up_to_the_lag[s3]`, once
- Symptom: `archive status` reported a lag below 2 s, but `restore --all` lacked an account that was over 3 s old.
- Cause: An account that had arrived since the archiver's last cycle always reported one upload interval, however long that cycle took.
- Fix: Its lag counts from when the archiver last listed its accounts.
- Test: `tests/integration/test_archive.py::test_lag_of_a_new_account_grows_while_the_archive_hangs`
- Cost: None. During such a hang, the lag can exceed the account's age.
