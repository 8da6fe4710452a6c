# Witnesses' logs fill the disk of other accounts

- Status: open
- Kind: promise
- Reproducer: `witness_logs_fill_disk_of_other_tenants.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: While eight accounts had no standby, their witnesses' logs filled a third server's disk of 600 MiB, and that server's own account got error 1021.
- Cause: `max_witness_bytes` limits each log, but nothing limits their sum, and `AccountCopy::append_records` lets them use the headroom and half of the margin.
- Fix: Not attempted. Refusing the appends earlier would make the owner commit alone, so the witness must first trim what the archive has, and the predecessor must fetch that range.
- Test: `tests/integration/test_uncounted_disk_use.py::test_witness_log_leaves_space_for_the_servers_own_accounts`, expected to fail. It also requires that the owner does not commit alone.
- Cost: None.
