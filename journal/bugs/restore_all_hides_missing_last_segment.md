# `restore --all` succeeded without the commits of a missing last object

- Status: fixed
- Kind: loss
- Reproducer: the tests
- Found by: the independent check of `c7f2cd31`
- Symptom: With an account's newest segment or pack missing, the restore created the account without those commits, and exited with 0.
- Cause: The end of the history came from the listing alone.
- Fix: `find_attested_tip` also takes the positions and the last packed commits in all servers' states, those of a new timeline, and the floor of an account that has no other object. The error names the account. An account that no state lists is refused if any recent pack has a damaged index.
- Test: `tests/integration/test_archive_continuity.py`, `test_restore_names_an_account_whose_last_commits_are_missing` and `test_former_owner_attests_the_commits_of_its_missing_pack`
- Cost: None. The loss of an object that is newer than every state still looks like lag.
