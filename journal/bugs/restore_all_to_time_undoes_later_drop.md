# The `--to-time` that one damaged account needs revived other, dropped accounts

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: After `restore --all` had restored an account as dropped, a repetition with an earlier `--to-time` created it a second time, live.
- Cause: The restore looked only for the name that the account had at that time.
- Fix: It leaves an account alone if the cluster has its latest, dropped name.
- Test: `tests/integration/test_restore_all.py::test_earlier_time_does_not_undo_a_drop_that_the_cluster_has`
- Cost: One more read for each account that has a snapshot or name after the target time. In another cluster than the archive's, an account that was undropped under another name is still restored under its earlier one too.
