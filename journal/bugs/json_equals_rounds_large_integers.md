# `JSON_EQUALS` equated different 64-bit ids

- Status: fixed
- Kind: loss
- Reproducer: `sql/json_equals_rounds_large_integers.sql`
- Found by: The independent check "applications and outside suites".
- Symptom: A `DELETE` also removed the row of an adjacent 19-digit id.
- Cause: Numbers were compared as doubles.
- Fix: `JSON_EQUALS` compares all digits. `JSON_CONTAINS` and `JSON_OVERLAPS` round as MariaDB's do.
- Test: `tests/integration/queries/json_comparisons.sql`
- Cost: None.
- Stored data: A write with `JSON_EQUALS` on numbers of over 15 digits may have hit further rows. `log show`
  has the before image of each row that such a statement changed or deleted.
