# `restore --all` did not restore the accounts whose names hash to a draining server

- Status: fixed
- Kind: availability
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: Each repetition refused the same accounts.
- Cause: The command gave every registered server a shard.
- Fix: Servers that drain or have an unconfirmed disk get no shard.
- Test: `tests/integration/test_restore_all.py::test_draining_server_gets_no_account`
- Cost: None.
