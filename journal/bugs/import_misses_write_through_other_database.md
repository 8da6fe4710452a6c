# An import misses a statement that writes through another database's trigger

- Status: open
- Kind: loss
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: A session in statement format writes to another database, whose trigger, view or routine writes to a table that is already compared. The import switches without that write.
- Cause: `classify_statement` ignores a statement that names none of the account's databases.
- Fix: None yet.
- Test: `tests/imports/test_rows.py::test_write_through_a_trigger_of_another_database`
- Cost: None.
