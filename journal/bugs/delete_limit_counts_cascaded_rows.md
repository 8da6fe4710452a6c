# `DELETE … LIMIT` deleted too few rows under a cascade into its own table

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/delete_limit_counts_cascaded_rows.sql`
- Found by: replays of public bug reports
- Symptom: A purge got a short batch although more rows matched.
- Cause: Rows that a cascade had removed counted towards the limit.
- Fix: If a cascade can reach the table, the statement counts only the rows that still exist.
- Test: `tests/integration/queries/foreign_key_side_effects.sql`
- Cost: Without an index for its `ORDER BY`, such a statement sorts all matching rows.
