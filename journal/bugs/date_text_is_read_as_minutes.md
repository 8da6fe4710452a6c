# A date's year was read as minutes and seconds

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/date_text_is_read_as_minutes.sql`
- Found by: The independent check of clients and SQL.
- Symptom: `EXTRACT(MINUTE FROM '2024-01-31')` was 20, and `TIME('4-1-5 9:5:0')` was 4 seconds.
- Cause: Text under 12 bytes was never tried as a datetime.
- Fix: Delimited text of any length is. `EXTRACT` reads a date as a date, `ADDTIME` refuses it as an amount,
  and a `TIME` column keeps the days of a zero month.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[temporal_text]`
- Cost: None.
- Stored data: Results that statements stored stay as they are. Generated columns and checks that use it may
  differ from their stored rows; `CHECK TABLE` finds them, and `REPAIR TABLE` recomputes the columns.
