# A table's expressions followed the writer's session

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/generated_column_uses_writers_character_set.py`
- Found by: the independent check "interleavings against MariaDB"
- Symptom: A latin1 session stored `????` through `CAST(x AS CHAR)`, and passed a unique key and a check.
- Cause: Stored text was bound with the session's collation and `div_precision_increment`.
- Fix: It is bound with fixed options, and a cast records the defining session's character set unless that is
  utf8mb4. A cast that is compared with a column of another collation takes that collation, so that
  existing tables stay writable. A view's casts have the view's collation.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[generated_columns]`
- Cost: none
- Stored data: `CHECK TABLE` reports the stale values, and `REPAIR TABLE` recomputes them.
  An existing cast that a `utf8mb4_bin` session defined now ignores letter case; define it again.
