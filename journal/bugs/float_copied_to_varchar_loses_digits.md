# A `FLOAT` copied to `VARCHAR` lost digits

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/float_copied_to_varchar_loses_digits.sql`
- Found by: The independent check "public bug reports".
- Symptom: 1234567.75 was stored as 1234570.
- Cause: Every assignment used the six digits that MariaDB uses only in `ALTER TABLE` and for `TEXT`.
- Fix: Other assignments format the value as a double.
- Test: `tests/integration/queries/column_conversions.sql`
- Cost: None.
- Stored data: Text columns filled from `FLOAT` columns have six digits; copy them again.
