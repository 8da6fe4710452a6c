# `account recover --lost-server` omitted the accounts that wait only for that server's witness

- Status: fixed
- Kind: hang
- Reproducer: the test
- Found by: reading
- Symptom: A restarted owner waits for its witness. With that server gone, the command succeeded with an empty list, and the account did not serve.
- Cause: The command read the directory's index of copies, which has no witnesses, and skipped accounts with a candidate on that server.
- Fix: It reads all records. A predecessor that is down no longer prevents the recovery of a complete copy.
- Test: `tests/faults/test_second_failure.py::test_recovery_of_a_lost_server_includes_accounts_that_wait_for_its_witness`
- Cost: One directory request for each 1,000 accounts of the cluster. An index would add a key to each write that names a witness, during a failover.
