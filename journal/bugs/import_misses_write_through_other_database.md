# An import missed a statement that wrote through another database's objects

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: A session in statement format wrote to another database, whose trigger, view or routine wrote to a table that was already compared. The import switched without that write.
- Cause: `classify_statement` ignored a statement that named none of the account's databases.
- Fix: The applier follows the qualifiers in those databases' definitions. If they lead to the account, its tables are copied again.
- Test: `tests/imports/test_rows.py::test_write_through_an_object_of_another_database`
- Cost: One catalog query in each round for each database that has writes in statement format. Definitions are read then, not as of the statement.
