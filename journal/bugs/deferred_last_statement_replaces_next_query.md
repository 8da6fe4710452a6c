# A gateway acknowledged a query that never ran

- Status: fixed
- Kind: loss
- Reproducer: `core/deferred_last_statement_replaces_next_query.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: After a multi-statement command that ended in `BEGIN` or a cached `SET`, an `INSERT` behind a `COM_STMT_CLOSE` got OK, and the owner ran the earlier command's last statement in its place. PHP lost 248 of 300 rows.
- Cause: `RemoteBackend` took a query for the rest of the last command if its text had the same address. A deferred statement left that address behind, in a buffer that the next command reused.
- Fix: A request names the statement that precedes it in its command. The text is omitted only if the owner's last reply was to that statement. No address is compared, so no other path that skips the owner can leave stale state.
- Test: `tests/integration/test_deferred_statements.py::test_query_after_a_deferred_last_statement_runs`
- Cost: None. The protocol is unchanged, so only gateways and forwarding servers need the upgrade.
