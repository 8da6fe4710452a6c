# `bit_column = x'31'` matched the row that holds 1

- Status: fixed
- Kind: loss
- Reproducer: `sql/bit_bytes_of_digits_match_other_row.sql`
- Found by: The independent check of the SQL fixes.
- Symptom: A `BIT` value that a connector sent back as bytes deleted another row if the bytes were ASCII
  digits.
- Cause: The comparison read such bytes as a decimal number, unlike `INSERT`.
- Fix: All binary strings of up to 8 bytes are compared by their value.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[hex_literals]`
- Cost: None.
