# A failed `REPLACE` under a handler deleted the row

- Status: fixed
- Kind: loss
- Reproducer: `clients/handled_replace_deletes_row.sql`
- Found by: The independent check of `c7f2cd31`.
- Symptom: The existing row was gone after a handler had taken error 1452.
- Cause: `REPLACE` deleted a changed row before it inserted the new one. MariaDB updates it.
- Fix: A conflict in the last unique key of an InnoDB table without children or `DELETE` triggers is resolved
  by an update.
- Test: `tests/differential/test_program_cases.py::test_case[trigger_paths]`
- Cost: The change log has one update instead of a deletion and an insertion.
