# A multi-table UPDATE skipped or misplaced assignments after a cascade

- Status: fixed
- Kind: loss
- Reproducer: `sql/multi_table_update_loses_assignments_of_moved_rows.sql`
- Found by: the independent check "public bug reports"
- Symptom: When `ON UPDATE CASCADE` changed a second target's primary key, its assignments were skipped or
  stored in other rows.
- Cause: Buffered assignments named their rows by the keys that the join had read.
- Fix: Targets change in join order, and `MovedRows` follows each key that the statement or a cascade changes.
  With the parent first, MariaDB gives error 1032; tenantdb succeeds, because its optimizer can choose that
  order where MariaDB does not.
- Test: `tests/integration/test_stored_meaning.py::test_assignments_follow_rows_that_a_cascade_moves`
- Cost: memory for two keys of each moved row.
- Stored data: Rows that such a statement skipped cannot be detected; the change log shows what it wrote.
