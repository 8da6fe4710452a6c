# `SUBSTRING_INDEX` matched overlapping delimiters from the left

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/substring_index_counts_overlaps_from_left.sql`
- Found by: The independent check of clients and SQL.
- Symptom: The last part of 'a---b' by '--' was '-b' in `latin1`.
- Cause: A negative count always searched forwards.
- Fix: Single-byte text is searched in reverse.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[encoded_text]`
- Cost: None.
- Stored data: Results that statements stored stay as they are. Generated columns and checks that use it may
  differ from their stored rows; `CHECK TABLE` finds them, and `REPAIR TABLE` recomputes the columns.
