# A view confused tables of one name in two databases

- Status: fixed
- Kind: loss
- Reproducer: `sql/view_drops_database_qualifier.sql`
- Found by: the independent check "public bug reports"
- Symptom: A view that compared `archive.orders.id` with `shop.orders.id` returned every row, and a `DELETE`
  through it emptied the table.
- Cause: The stored text omitted the view's own database, so names bound to the innermost table or common
  table.
- Fix: The text is printed from the binder's `ResolvedNames`, and conflicting aliases and common tables get
  other names. Printing the database was rejected: a database restored under another name would read the
  original.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[view_names]`
- Cost: none
- Stored data: A view that an earlier release stored keeps its text, which lacks the information. Create it
  again from its original statement.
