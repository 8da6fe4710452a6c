# `log show --follow` omits new commits after `account recover`

- Status: fixed
- Kind: wrong answer
- Reproducer: `follower_skips_commits_after_recovery.py`
- Found by: the independent check of the recovery fixes
- Symptom: A follower has printed a commit that `account recover --accept-data-loss` loses. It silently omits the new commit at that position.
- Cause: It resumed by position alone.
- Fix: It sends the epoch of its latest output, and the server refuses to continue if the account has been recovered since.
- Test: `tests/integration/test_disk_faults.py::test_follower_omits_no_commit_after_a_recovery`
- Cost: A follower also ends with an error after a recovery that lost nothing.
