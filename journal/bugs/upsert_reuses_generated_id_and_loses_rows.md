# A multi-row upsert with id = VALUES(id) overwrote its own rows

- Status: fixed
- Kind: loss
- Reproducer: `sql/upsert_reuses_generated_id_and_loses_rows.sql`
- Found by: the independent check "SQL answers"
- Symptom: After one conflict, each later row got the same generated id and replaced the previous row.
- Cause: The id of a row that was not inserted was reused, although the update had stored it.
- Fix: The generator moves past any value that the update stores.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[write_targets]`
- Cost: none
- Stored data: Overwritten rows are in the change log as before images.
