# `restore --all --to-time` brought back replaced passwords

- Status: fixed
- Kind: security
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: A password that was replaced after the chosen time connected again, and a login that was locked since was unlocked.
- Cause: Only `restore NEW` applied the latest credentials.
- Fix: The restore reads the system database's later archived commits, and applies their credentials in its first commit.
- Test: `tests/integration/test_archived_accounts.py`, `test_earlier_time_has_the_latest_passwords_and_locks`
- Cost: It reads the index of each later segment, and the later packs. A change in a lost object stays unknown.
