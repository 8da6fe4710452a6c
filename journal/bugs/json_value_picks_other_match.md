# JSON paths ignored later occurrences of a key

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/json_value_picks_other_match.sql`
- Found by: The independent check of clients and SQL.
- Symptom: `JSON_VALUE` gave NULL if the first occurrence was no scalar, and matched a scalar by `[0]` after a
  wildcard.
- Cause: The search stopped at the first occurrence, and always wrapped scalars.
- Fix: Reading functions visit every occurrence, and editing ones the first. `JSON_VALUE` wraps no scalar in a
  path with a wildcard.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[json_paths]`
- Cost: None.
- Stored data: Results that statements stored stay as they are. Generated columns and checks that use it may
  differ from their stored rows; `CHECK TABLE` finds them, and `REPAIR TABLE` recomputes the columns.
