# `STR_TO_DATE` made a datetime of a duration with days

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/str_to_date_drops_days_of_duration.sql`
- Found by: The independent check of clients and SQL.
- Symptom: '%d %H:%i' gave 0000-00-02 10:30:00 instead of 58:30:00, and a week was combined with the wrong
  kind of year.
- Cause: A day counted as a date part, and all year specifiers set one field.
- Fix: Days without a month or year become hours. `%V` requires `%X`, and `%v` requires `%x`.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[temporal_text]`
- Cost: None.
- Stored data: Results that statements stored stay as they are. Generated columns and checks that use it may
  differ from their stored rows; `CHECK TABLE` finds them, and `REPAIR TABLE` recomputes the columns.
