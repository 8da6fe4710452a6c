# A neighbour's `LOAD DATA` stopped every import

- Status: fixed
- Kind: promise
- Reproducer: `import/neighbour_load_data_stops_every_import.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: All tables were copied again each time, and the import gave up.
- Cause: libmariadb rejects file blocks and very large compressed rows, which counted as a corrupt binlog.
- Fix: The header of a rejected event is decoded here. File blocks are skipped, and unreadable rows invalidate only their table.
- Test: `tests/imports/test_rows.py::test_events_that_libmariadb_rejects_affect_only_their_tables`
- Cost: None.
