# A move failed a waiting `RENAME` beside a schema change of a linked table

- Status: fixed
- Kind: other
- Reproducer: the test
- Found by: an independent check of the core
- Symptom: After a stall of 1 s, the `RENAME` got error 1205.
- Cause: A move reserves a table replacement's position on the table, but not its locks on names. An `ALTER` of the parent restarted first, took the names, and waited for a writer that waited behind the reservation. Deadlock detection does not see that wait, so the reservation expired.
- Fix: Before it locks a name, a schema change waits until the reserved replacements have queued again. It does not if it has a reservation itself or runs under `LOCK TABLES`, since a replacement may then be waiting for it.
- Test: `tests/integration/test_table_replacement.py::test_swap_survives_moves_beside_a_schema_change_of_its_parent`
- Cost: The replacement of a dead gateway delays the account's schema changes for 1 s after a change of owner. The new owner recognizes a replacement by its record, so the old behaviour remains if the move precedes that record's commit.
