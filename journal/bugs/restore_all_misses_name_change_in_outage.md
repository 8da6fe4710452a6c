# `restore --all --to-time` misses some drops and undrops during an outage of the archive

- Status: open
- Kind: wrong answer
- Reproducer: the test
- Found by: the review of [the fix for the dates of drops](restore_all_dates_drop_by_its_upload.md)
- Symptom: An account is dropped or undropped while the archive is unavailable. Before the archive returns, the opposite command follows, or the undropped account's owner restarts.
  A restore to a time just after the first command has the state from before it, and exits with 0. The account's data is restored in either state, so `account undrop` or `account drop` corrects it.
- Cause: The owner keeps only its latest name and that name's time, and only in memory. The directory has a time for the current drop, but none for an undrop or an earlier drop.
- Fix: None was built. A list in the owner's memory would cover two commands, but no change of the owner. Both need the unarchived names and their times in the account's record or change log, which is a new stored format.
- Test: `tests/integration/test_open_restore_bugs.py::test_name_change_in_an_outage_outlives_a_later_step`, with three expected failures
- Cost: None.
