# A time zone name in another letter case was unknown

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/time_zone_names_are_case_sensitive.sql`
- Found by: The independent check "outside assumptions".
- Symptom: `CONVERT_TZ` gave NULL, which an `UPDATE` stored.
- Cause: The name was used as a path.
- Fix: Names are looked up in an index of the installed zones.
- Test: `tests/integration/queries/time_conversions.sql`
- Cost: A zone that a `tzdata` update adds is known after a restart.
- Stored data: `CONVERT_TZ` with a zone name in another letter case stored NULL. `log show` has the before
  image of each row that such a statement changed or deleted.
