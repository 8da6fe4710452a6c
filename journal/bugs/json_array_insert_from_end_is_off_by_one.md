# `JSON_ARRAY_INSERT` inserted one element too early at `$[last]`

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/json_array_insert_from_end_is_off_by_one.sql`
- Found by: The independent check of clients and SQL.
- Symptom: The value came before the last element.
- Cause: A negative index counted from the old length.
- Fix: It counts from the new length.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[json_paths]`
- Cost: None.
- Stored data: Results that statements stored stay as they are. Generated columns and checks that use it may
  differ from their stored rows; `CHECK TABLE` finds them, and `REPAIR TABLE` recomputes the columns.
