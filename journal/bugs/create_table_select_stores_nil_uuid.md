# `CREATE TABLE … SELECT` stored the nil UUID for NULL

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/create_table_select_stores_nil_uuid.sql`
- Found by: The independent check of clients and SQL.
- Symptom: `COALESCE(uuid_column, 'none')` gave a `NOT NULL` column.
- Cause: Nullability came from the operands before their conversion to `UUID`.
- Fix: `COALESCE` and `CASE` take it from the converted operands.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[uuid_subqueries]`
- Cost: None.
- Stored data: Such columns hold the nil UUID instead of NULL.
