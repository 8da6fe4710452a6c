# `restore --in-place --to-time` refused a recent time on an account that had been idle

- Status: fixed
- Kind: promise
- Reproducer: `operations/in_place_restore_refuses_time_after_idle_period.py`
- Found by: the independent check of the operator's tools
- Symptom: After retention had removed all commits, a mistaken DELETE could not be undone by time.
- Cause: Nothing stored the time of the last removed commit.
- Fix: The change logs' manifest stores it, as an empty log that earlier releases accept. For history that they removed,
  the time is known if no commit has followed.
- Test: `tests/integration/test_disk_faults.py::test_in_place_restore_to_a_time_after_the_last_removed_commit`
- Cost: None.
