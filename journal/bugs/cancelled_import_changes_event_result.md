# After `import --cancel`, an event reads another `@@collation_database` at the source

- Status: open
- Kind: wrong answer
- Reproducer: the test
- Found by: an independent check
- Symptom: If the database's collation has changed since `CREATE EVENT`, an event that reads `@@collation_database` gets the new collation after a cancelled import, instead of the one from its creation.
- Cause: The fence's `ALTER EVENT` replaces the stored collation, and `check_event_collation()` looks only at declared variables.
- Fix: Not attempted. The blocker must also cover bodies that read the database's collation or character set.
- Test: `tests/imports/test_events.py::test_cancelled_import_keeps_the_result_of_an_event[True]`, expected to fail
- Cost: none
