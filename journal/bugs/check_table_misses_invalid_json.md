# The manual promised that `CHECK TABLE` reports invalid JSON

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: an independent check of the manual
- Symptom: After an import of invalid text in a `JSON` column, `CHECK TABLE` said OK, and an update of another column got error 4025. The manual promised the opposite of both.
- Cause: The manual applied the rules for explicit checks to a `JSON` column's. MariaDB behaves as tenantdb does, and `CHECK TABLE` skips that check on purpose: a plain `ADD COLUMN … JSON NOT NULL` would make a table fail.
- Fix: Only the manual changes. It gives a query that finds such rows.
- Test: `tests/imports/test_rows.py::test_invalid_json_behaves_as_at_the_source`, which also passes on earlier builds
- Cost: None.
