# Rows that f901cce stored can violate checks and generated columns whose functions were corrected

- Status: open
- Kind: promise
- Reproducer: `sql/upgrade_changes_results_of_stored_expressions.py`
- Found by: The independent check of the SQL fixes.
- Symptom: The rows are readable, but an `UPDATE` gives error 4025, 1406 or 1062, and `REPAIR TABLE` can fail
  too.
- Cause: `JSON_CONTAINS`, `LOWER`, `DATE_FORMAT` and conversions of `BIT` and `FLOAT` now give MariaDB's
  results.
- Fix: Existing volatile columns are exempt from the new validation. `REPAIR TABLE` mends the values that fit;
  other definitions must be altered.
- Test: `tests/known_bugs/test_known_bugs.py::test_reproducer_passes`
- Cost: None.
