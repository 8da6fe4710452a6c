# A snapshot's restore repeats an event if the original account is dropped

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: a follow-up of suspected bugs
- Symptom: An event ran after the snapshot. After `account drop`, `restore --snapshot` creates an account in which it runs again, and deletes the restored rows. While the original exists, the run is skipped.
- Cause: The restore skips past event times only if its target is before the source account's last commit (`is_rewound_` in `server/history/backup.cpp`). Without a source account, that is never so.
- Fix: The restore skips past event times unless the original account exists and the target is its last commit. Another account of the same name does not count. The first version also took a target after the source's head for an earlier point. A commit between the two reads of that head then made 3 of 68 restores of a busy account's latest state skip an event. A restore that replays the log now counts only a target before the head.
- Test: `tests/integration/test_open_restore_bugs.py::test_snapshot_restore_does_not_repeat_an_event[True]`. For the race with a commit: `test_commit_during_a_restore_of_the_latest_state_skips_no_event`, which suspends the restore between the two reads.
- Cost: A snapshot that is restored without its original, as in another cluster, no longer runs overdue events or continues unfinished runs.
