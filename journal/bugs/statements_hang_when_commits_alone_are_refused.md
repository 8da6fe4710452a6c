# Locking statements get no reply from an owner that refuses commits

- Status: fixed
- Kind: hang
- Reproducer: `statements_hang_when_commits_alone_are_refused.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: With `replication.allow_commits_alone = false` and no second server, locking reads, writes in transactions and inserts with `AUTO_INCREMENT` on a new owner never ended.
- Cause: Only `Sequencer::admit_commit` refused commits. The receipt of aborted transactions, counter reservations and the record of table replacements do not pass it.
  The quorum held such a commit, and every later locking statement depended on it.
- Fix: `Sequencer::sequence_commit` and `admit_fragment` refuse, which every record passes. A statement that needs the receipt rolls its transaction back with error 1213, whose message names the setting.
  Omitting the receipt would let a later owner replay an aborted transaction.
- Test: `test_new_owner_that_refuses_commits_fails_statements_with_internal_commits` in `tests/faults/test_second_failure.py`
- Cost: None.
