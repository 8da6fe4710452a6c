# A foreign key between two character sets was not enforced

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/foreign_key_charset_change_breaks_constraint.sql`
- Found by: the independent check of SQL answers
- Symptom: After the child alone was converted, a referenced parent could be deleted, and a cascade stored invalid UTF-8.
- Cause: That of `foreign_key_type_change_crashes_insert`.
- Fix: The same.
- Test: `tests/integration/queries/foreign_key_types.sql`
- Cost: None.
- Stored data: Such children may be orphans or hold invalid text. A `LEFT JOIN` to the parent finds both.
