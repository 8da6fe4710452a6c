# An upsert from a query overwrote a value with 0

- Status: fixed
- Kind: loss
- Reproducer: none; see the test
- Found by: the independent client check
- Symptom: Without strict mode, an update that assigned NULL to a `NOT NULL` column stored 0.
- Cause: The update inherited the lenient rule of a multi-row insert.
- Fix: Without `IGNORE` it gives error 1048, as in MariaDB.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[write_side_effects]`
- Cost: none
- Stored data: The change log has the overwritten values as before images.
