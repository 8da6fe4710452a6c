# An import scanned a keyless table for each inserted row

- Status: fixed
- Kind: promise
- Reproducer: `import_scans_keyless_table_for_each_insert.py`
- Found by: the independent check of `066b1e09` and its successors
- Symptom: An account that appended to a large table with a `STORED` column and no key was never imported.
- Cause: The check of each row's stored values searched the table by all of its columns.
- Fix: Such a row is also written to a scratch table of the import's state database, which has the same columns and one row, and is checked there.
- Test: `tests/imports/test_rows.py::test_insert_into_a_keyless_table_with_a_stored_column_needs_no_scan`
- Cost: Two more statements for each row of such a table.
