# A mistyped clause made DELETE remove every row

- Status: fixed
- Kind: loss
- Reproducer: `sql/mistyped_clause_deletes_every_row.sql`
- Found by: the independent check "follow-up of SQL leads"
- Symptom: `DELETE FROM orders limit1` succeeded and emptied the table.
- Cause: The parser took the word as an alias, which MariaDB 10.11 does not allow there.
- Fix: A single-table `DELETE` has no alias; the word gives error 1064.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[write_targets]`
- Cost: `DELETE FROM t a WHERE ...` must be written `DELETE a FROM t a WHERE ...`.
