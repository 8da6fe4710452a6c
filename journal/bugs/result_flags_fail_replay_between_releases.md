# The flag after the column definitions failed a replay between releases

- Status: fixed
- Kind: other
- Reproducer: the tests
- Found by: an independent check of [the fix that added the flag](prepared_call_hides_later_results.md)
- Symptom: A transaction had received a result set from a `CALL` or from a multi-statement command. After a failover between 0.4.0 and this code, it got error 1213. So did a client that was reading such a result when the 0.4.0 owner got SIGTERM. No release has it.
- Cause: `SERVER_MORE_RESULTS_EXISTS` in the packet after the column definitions was part of the reply's hash, and 0.4.0 does not send it.
- Fix: The packet writer records the offsets of these flags, and the hash omits them, so it equals that of 0.4.0. The flag follows from the statement, not from the data. The flag of OUT parameters, which 0.4.0 sends, stays in the hash.
- Test: `tests/upgrade/test_rolling_upgrade.py::test_multiple_results_survive_a_failover_between_versions`, `tests/upgrade/test_rolling_upgrade.py::test_large_result_survives_the_restart_of_an_old_owner`
- Cost: A traced piece of a reply that has such a flag is copied once, up to 256 KiB.
