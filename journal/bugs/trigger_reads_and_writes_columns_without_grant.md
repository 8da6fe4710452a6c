# `TRIGGER` alone let a login read and change rows

- Status: fixed
- Kind: security
- Reproducer: `clients/trigger_reads_and_writes_columns_without_grant.py`
- Found by: The independent check of `c7f2cd31`.
- Symptom: A trigger copied a password hash, and replaced it.
- Cause: `NEW` and `OLD` had no privilege check.
- Fix: Each statement checks the definer's `SELECT` if the trigger reads them, and `UPDATE` when it has
  assigned `NEW`.
- Test: `tests/integration/test_stored_programs.py::test_row_variables_need_the_definers_privileges`
- Cost: An existing trigger whose definer lacks these privileges now fails with error 1143.
