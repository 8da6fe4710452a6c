# Bytes beside a UTF-8 column became question marks

- Status: fixed
- Kind: loss
- Reproducer: `sql/binary_operand_becomes_question_mark.sql`
- Found by: The independent check "applications and outside suites".
- Symptom: Without strict mode, `REPLACE(body, CHAR(160), ' ')` replaced each real `?`. Prefix ranges and
  salted hashes were wrong in any mode.
- Cause: `coerce_text` validated a binary operand and replaced its malformed bytes.
- Fix: A computed binary constant keeps its bytes, and a malformed literal is error 1300. A malformed byte
  equals only itself, orders last, and never matches inside a character. MariaDB does replace the bytes of a
  non-constant operand, so that stays. `CHAR(... USING)` validates as MariaDB does.
- Test: `tests/integration/queries/binary_operands.sql`
- Cost: None.
- Stored data: A non-strict write with `CHAR(n)` or `UNHEX()` beside a UTF-8 column may have replaced question
  marks, deleted rows that have one, or stored a wrong hash. `log show` has the before image of each row that
  such a statement changed or deleted.
