# A `BIT` column compared with bytes matched the rows that hold 0

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/indexed_bit_column_matches_other_row.sql`
- Found by: The independent check "follow-up of SQL leads".
- Symptom: `is_active = x'01'` found the inactive rows.
- Cause: The bytes were parsed as decimal text.
- Fix: Beside a `BIT` column, a binary constant other than digits is its big-endian value. MariaDB does that
  only through an index, and otherwise matches the rows that hold 0; here the answer does not depend on the
  plan.
- Test: `tests/integration/queries/column_conversions.sql`
- Cost: None.
