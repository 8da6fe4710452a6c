# `LEAST` returned zero for an invalid time

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/least_returns_invalid_temporal_as_zero.sql`
- Found by: The independent check of clients and SQL.
- Symptom: It also returned a zero date under `NO_ZERO_DATE`. MariaDB gives NULL.
- Cause: Operands were converted as in a comparison, and the result was not checked.
- Fix: Both cases give NULL, with a warning.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[temporal_limits]`
- Cost: None.
- Stored data: Results that statements stored stay as they are. Generated columns and checks that use it may
  differ from their stored rows; `CHECK TABLE` finds them, and `REPAIR TABLE` recomputes the columns.
