# An upsert that changed nothing skipped WITH CHECK OPTION

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/unchanged_upsert_skips_view_check_option.sql`
- Found by: the independent check "follow-up of operator leads"
- Symptom: `RETURNING` showed a row that the view filters out.
- Cause: An unchanged row returned before any check.
- Fix: The view's checks apply to unchanged rows too.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[view_names]`
- Cost: none
