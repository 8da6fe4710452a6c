# `ALTER IGNORE TABLE` deleted referenced rows

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/alter_ignore_deletes_referenced_parents.sql`
- Found by: the independent check of transactions and DDL
- Symptom: `ADD UNIQUE` removed duplicates of a parent and left orphans.
- Cause: The copy skipped duplicates without regard to children.
- Fix: It fails with error 1834, as on MariaDB.
- Test: `tests/integration/queries/foreign_key_side_effects.sql`
- Cost: None.
- Stored data: A `LEFT JOIN` from the child to the parent finds the orphans.
