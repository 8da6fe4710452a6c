# A `BIT` column was copied to text as control bytes

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/bit_column_converts_to_raw_bytes.sql`
- Found by: The independent check "public bug reports".
- Symptom: `MODIFY` or `INSERT ... SELECT` into `VARCHAR` stored 0x01 for '1', and `MODIFY` back stored 50 for
  '2'.
- Cause: Both used the rules of a literal.
- Fix: `BIT` goes into `CHAR` and `VARCHAR` as digits, and `ALTER TABLE` parses text as a number.
- Test: `tests/integration/queries/column_conversions.sql`
- Cost: None.
- Stored data: Text columns filled from `BIT` columns hold bytes instead of digits: `SET c = ORD(c)` repairs
  those of up to 7 bits.
