# A `DELETE` removed rows that its own cascade had made no longer match

- Status: fixed
- Kind: wrong answer
- Reproducer: none
- Found by: a comparison with MariaDB
- Symptom: Under a self-referencing `ON DELETE SET NULL`, a table scan on that column deleted rows that MariaDB keeps.
- Cause: The scan's cursor does not see its statement's later writes.
- Fix: A write reads each scanned row again if its table is both a parent and a child.
- Test: `tests/integration/queries/foreign_key_side_effects.sql`
- Cost: One more lookup for each such row.
