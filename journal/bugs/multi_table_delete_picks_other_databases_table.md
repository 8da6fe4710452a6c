# A multi-table DELETE removed rows from another database's table

- Status: fixed
- Kind: loss
- Reproducer: `sql/multi_table_delete_picks_other_databases_table.sql`
- Found by: the independent check "public bug reports"
- Symptom: `DELETE orders FROM archive.orders JOIN orders` deleted from the archive.
- Cause: A target without a database matched the first table of that name.
- Fix: A target is an alias, or else a table in the session's database. No match gives error 1109, and several
  give 1066.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[write_targets]`
- Cost: none
