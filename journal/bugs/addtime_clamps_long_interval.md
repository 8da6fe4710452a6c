# `ADDTIME` added at most 838 hours

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/addtime_clamps_long_interval.sql`
- Found by: The independent check of clients and SQL.
- Symptom: `ADDTIME`, `SUBTIME` and `TIMESTAMP` moved a datetime by 35 days instead of 60.
- Cause: The amount was read as a `TIME`.
- Fix: It is read without that limit, by the function that `EXTRACT` uses.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[temporal_text]`
- Cost: None.
- Stored data: Results that statements stored stay as they are. Generated columns and checks that use it may
  differ from their stored rows; `CHECK TABLE` finds them, and `REPAIR TABLE` recomputes the columns.
