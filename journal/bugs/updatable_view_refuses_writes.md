# Views that MariaDB can write through refused writes

- Status: fixed
- Kind: promise
- Reproducer: `sql/updatable_view_refuses_writes.sql`
- Found by: the independent check "SQL answers"
- Symptom: A view with `ORDER BY`, a subquery or a computed column gave error 1288 or 1471.
- Cause: Only views that are merged for reading were updatable, and `INSERT` required every column to be
  stored.
- Fix: A write merges such views and, like MariaDB, ignores their order. `INSERT` checks only the
  columns that it assigns.
  In a multi-table `UPDATE` of an ordered view, MariaDB stored another row's values, so the test omits that form.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[view_names]`
- Cost: none
