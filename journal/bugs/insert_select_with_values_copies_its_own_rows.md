# INSERT ... SELECT with VALUES copied its own rows

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/insert_select_with_values_copies_its_own_rows.sql`
- Found by: the independent check "public bug reports"
- Symptom: A `VALUES` table joined before the target gave 2, 4 and 8 rows instead of 2 each.
- Cause: The test for a single scan counted tables and blocks, and `VALUES` is neither.
- Fix: Only a query that is one block with one source runs unbuffered.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[write_targets]`
- Cost: none
- Stored data: Such statements inserted extra rows, which the change log lists.
