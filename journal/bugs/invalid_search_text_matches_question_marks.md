# An emoji on a utf8mb3 connection matched question marks

- Status: fixed
- Kind: loss
- Reproducer: `sql/invalid_search_text_matches_question_marks.sql`
- Found by: The independent check "applications and outside suites".
- Symptom: `DELETE ... LIKE '%emoji%'` after `SET NAMES utf8` deleted rows that contain `????`.
- Cause: `coerce_text` refused a lossy conversion only into a smaller character set.
- Fix: Every lossy conversion of a constant or user variable is error 1267.
- Test: `tests/integration/queries/binary_operands.sql`
- Cost: None.
- Stored data: A write that searched for an emoji on a `utf8` connection may have hit rows with `????`. `log
  show` has the before image of each row that such a statement changed or deleted.
