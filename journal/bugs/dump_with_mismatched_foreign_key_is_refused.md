# A dump whose foreign key links different types did not load

- Status: fixed
- Kind: promise
- Reproducer: `sql/dump_with_mismatched_foreign_key_is_refused.sql`
- Found by: applications and outside test suites
- Symptom: Creating an `INT UNSIGNED` parent for an existing `INT` child gave error 1005.
- Cause: A new parent was checked against its children even with `foreign_key_checks=0`.
- Fix: That check needs `foreign_key_checks=1`, as on MariaDB. The key is enforced on converted values.
- Test: `tests/integration/queries/foreign_key_types.sql`
- Cost: None.
