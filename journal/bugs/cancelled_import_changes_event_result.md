# After `import --cancel`, an event reads another `@@collation_database` at the source

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: an independent check
- Symptom: If the database's collation has changed since `CREATE EVENT`, an event that reads `@@collation_database` gets the new collation after a cancelled import, instead of the one from its creation.
- Cause: The fence's `ALTER EVENT` replaces the stored collation, and `check_event_collation()` looks only at declared variables.
- Fix: The blocker also covers an event whose text has `collation_database` or `character_set_database`. The import's login cannot restore the stored collation.
- Test: `tests/imports/test_events.py::test_event_that_reads_an_earlier_database_collation`, which expects the blocker
- Cost: Such an event must be changed or created again before the import.
