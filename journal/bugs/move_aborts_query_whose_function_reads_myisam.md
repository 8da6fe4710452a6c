# A move aborts a query whose function reads a MyISAM table

- Status: fixed
- Kind: promise
- Reproducer: `move_aborts_query_whose_function_reads_myisam.py`
- Found by: An independent check of `765db83a`.
- Symptom: Error 1213 for a partly received result if the rows have changed, also in a failover. After a replay, `FOUND_ROWS()` could count newer rows. No release had this bug.
- Cause: A statement did not record the snapshot of such tables, so its repetition read newer rows.
- Fix: `StatementInputs::statement_snapshot` records it. As under `READ COMMITTED`, a replay that restores it while holding locks needs proof that nobody had them meanwhile.
- Test: `tests/integration/test_statement_snapshots.py`. It replaces a test that expected error 1213 for a change before the failure.
- Cost: A transaction that has read such a table while it held locks gets error 1213 if another session commits between a failure and the replay. A statement's record grows by about 3 bytes.
