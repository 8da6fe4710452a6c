# A failover to or from release 0.4.0 ends a `CALL` after a nested one

- Status: fixed
- Kind: upgrade
- Reproducer: `failover_between_releases_aborts_nested_call.py`, also with `SCENARIO=myisam DIRECTION=back`
- Found by: An independent check of `f51ed5b6`.
- Symptom: The connection closes after the call's earlier commits. A transaction that has read only MyISAM tables gets error 1213 on the release.
- Cause: The hash of a call's state included the [corrected `ROW_COUNT()`](row_count_after_nested_call.md). A read of a MyISAM table recorded the transaction's snapshot as discarded, which the release cannot restore.
- Fix: The nested call's total travels beside the last statement's count, and only the latter is hashed. A read of only such tables records [its own snapshot](move_aborts_query_whose_function_reads_myisam.md) where the release expects one, and the release's record serves as both snapshots.
- Test: `tests/upgrade/test_rolling_upgrade.py::test_request_that_ends_after_a_nested_call_survives_a_failover_between_versions` and `test_myisam_read_survives_a_failover_between_versions`
- Cost: The release replays all reads at the first snapshot, so it still gives error 1213 if they had seen different states.
