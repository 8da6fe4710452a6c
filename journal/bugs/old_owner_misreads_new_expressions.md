# A server of f901cce stored wrong values in a table that an upgraded server had defined

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: Moving an account between the two releases, and comparing their answers.
- Symptom: After a move or failover to the old server, a generated `CONCAT(id, 'a') = '1A'` stored 1 in a
  `utf8mb4_bin` table, and an index on a JSON expression missed rows.
- Cause: f901cce ignores the field that selects the [current expression
  rules](stored_literals_ignore_table_collation.md).
- Fix: A table whose expressions may depend on those rules has format version 3, which f901cce refuses. Other tables
  keep version 2. Nine views gave the same rows on both releases, so views keep it too. Using the former rules until
  the last server is upgraded was rejected: those tables would keep their wrong results.
- Test: Its test went when the rolling upgrade moved to 0.4.0, which has these rules. `tests/upgrade/test_rolling_upgrade.py::test_old_owner_resumes_temporary_tables_and_refuses_another_division_scale`
  checks the same refusal for a later format, and needs `OLD_TENANTDB`.
- Cost: On an old owner, statements that open or list such a table give error 1030. `verify` reports an old server's
  copy with "invalid format version". Both end when that server is upgraded.
  A move to such a server ends a session that has such a temporary table. Literals of 80 digits are not guarded.
- Stored data: `CHECK TABLE` reports the rows, and `REPAIR TABLE` recomputes them.
