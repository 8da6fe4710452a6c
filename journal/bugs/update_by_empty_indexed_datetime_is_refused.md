# A strict `UPDATE … WHERE indexed_datetime = ''` got error 1292

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: A comparison with MariaDB.
- Symptom: MariaDB succeeds and changes no row. `DELETE` and a non-strict `UPDATE` also changed the rows with the zero date. `IN` and an indexed `BETWEEN` failed likewise.
- Cause: MariaDB's writes of one table use index ranges, and invalid text has an empty one. It converts the constants of `IN` before warnings become errors.
- Fix: `binder/temporal_keys.cpp` adds a condition that discards such literals, parameters and variables. [Computed text](computed_invalid_text_matches_zero_date.md) followed. `IN` and an indexed `BETWEEN` only warn.
- Test: `tests/integration/queries/invalid_temporal_keys.sql`
- Cost: One more comparison for each row of such a write.
