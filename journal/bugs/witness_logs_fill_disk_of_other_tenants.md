# Witnesses' logs fill the disk of other accounts

- Status: fixed
- Kind: promise
- Reproducer: `witness_logs_fill_disk_of_other_tenants.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: While eight accounts had no standby, their witnesses' logs filled a third server's disk of 600 MiB, and that server's own account got error 1021.
- Cause: `max_witness_bytes` limits each log, but nothing limits their sum, and `AccountCopy::append_records` lets them use the headroom and half of the margin.
- Fix: A server [gives its logs shares of its disk](../witnesses.md#full-logs), and reports them with each acknowledgement. A log beyond its share counts as full, so its owner replaces it and releases it once the archive has its commits. Meanwhile the owner limits the account's writes. Without an archive, the server keeps such a log but stops it at the headroom.
- Test: `tests/integration/test_uncounted_disk_use.py::test_witness_log_leaves_space_for_the_servers_own_accounts`, which also requires that the owner does not commit alone, and `FullWitnessTest.LogsWithinTheLimitLeaveTheDiskToOtherAccounts`
- Cost: An account slows down if its log would fill the witness's disk within 20 s. Without an archive or another server, it commits alone at that disk's headroom instead of at half of its margin. An owner of release 0.4.0 ignores the shares. Each acknowledgement of a witness has two more numbers.
