# `EXPLAIN` reveals the tables behind a view

- Status: fixed
- Kind: hole
- Reproducer: `EXPLAIN SELECT * FROM v` by a login with only `SELECT` on the view
- Found by: A follow-up of suspected bugs.
- Symptom: The plan names the view's tables and indexes. MariaDB gives error 1345.
- Cause: `EXPLAIN` checked only the statement's own privileges.
- Fix: It needs `SHOW VIEW` for each view, and the invoker's `SELECT` for each table within one.
- Test: `tests/integration/test_stored_programs.py::test_explain_of_a_view_needs_show_view` and `test_explain_of_a_view_needs_select_on_its_tables`
- Cost: Such a login needs those grants for `EXPLAIN`.
