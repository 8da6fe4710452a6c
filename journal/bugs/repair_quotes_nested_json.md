# CHECK TABLE reported correct JSON columns as stale

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: Generated tables and alterations, compared with MariaDB.
- Symptom: With `LONGTEXT CHECK (JSON_VALID(body))`, as in a dump, a generated `JSON_OBJECT('a', body)` was reported
  as stale. `REPAIR TABLE` computed it under the same wrong definition, which quotes the document as a string.
- Cause: Both replace that check with a constant, but the check is what makes the text JSON.
- Fix: `disable_check` keeps the column JSON.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[checked_json_text]`
- Cost: None.
- Stored data: `CHECK TABLE` now reports the rows that an earlier `REPAIR TABLE` changed, and another repair
  restores them.
