# '+05:30' was no time

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/time_with_plus_sign_is_invalid.sql`
- Found by: The independent check of clients and SQL.
- Symptom: Functions gave NULL, and a non-strict write stored 00:00:00.
- Cause: The parser accepted only a minus sign.
- Fix: It accepts both signs, and spaces after them.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[temporal_text]`
- Cost: None.
- Stored data: Such zero times must be imported again.
