# An owner on an unconfirmed disk forgot the lost standby of an account that is set to one copy

- Status: fixed
- Kind: loss
- Reproducer: the tests
- Found by: an independent check of the fix that gives such an owner a witness
- Symptom: After the standby had failed, a cancelled move to it left the owner as the only copy, also with `allow_commits_alone = false`. The account was gone once the owner's volume was mounted.
  Without a move, the returning standby did not take over with the witness's log, and `status` did not show commits on one disk.
- Cause: `has_all_standbys()` compared only with the configured count of 1. The record therefore got no predecessor, and `cancel_move()` removed the candidate from which the owner inferred that it needs a second copy.
- Fix: An owner on an unconfirmed disk records its predecessor, and the end of a move keeps its last candidate. An account that has a witness, a predecessor or `commits_alone` counts as lacking a standby.
- Test: `test_unconfirmed_disk_regains_its_standby_after_a_cancelled_move`, `test_returned_standby_takes_over_from_an_unconfirmed_disk` and `test_status_shows_commits_alone_on_an_unconfirmed_disk` in `tests/integration/test_directory_conflicts.py`
- Cost: After a cancelled move from an unconfirmed disk, an account with one copy keeps a second until the disk is confirmed.
