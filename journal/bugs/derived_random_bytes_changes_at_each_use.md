# A derived table's RANDOM_BYTES() changed at each use

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/derived_random_bytes_changes_at_each_use.sql`
- Found by: the independent check "public bug reports"
- Symptom: A token was stored beside the hash of another token.
- Cause: Two lists of volatile functions lacked it, so the derived table was merged.
- Fix: One list, `is_volatile_call`, serves merging and stored expressions, and has every volatile function.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[select_aliases]`
- Cost: none
- Stored data: Values derived from one such column can disagree; compare them in a query.
