# An unnamed index after a foreign key got a `_2` suffix

- Status: fixed
- Kind: promise
- Reproducer: `sql/index_after_foreign_key_gets_other_name.sql`
- Found by: applications and outside test suites
- Symptom: Index hints and migrations that named it got errors 1176 and 1091.
- Cause: It was named before the foreign key's own index was removed.
- Fix: The replaced index is removed first.
- Test: `tests/integration/queries/foreign_key_side_effects.sql`
- Cost: None.
- Stored data: Existing indexes keep their names. `ALTER TABLE … RENAME INDEX` changes them.
