# `OLD` had a virtual column's value in its writer's time zone

- Status: fixed
- Kind: wrong answer
- Reproducer: `python3 -m differential --audited --scenario "time zones"`
- Found by: The differential test with audit triggers.
- Symptom: A trigger read another value of `HOUR(timestamp_column)` than a query of the same session.
- Cause: Queries recompute the virtual columns that depend on the session, and triggers got the stored values.
- Fix: `RowEditor` recomputes the same columns for `OLD`, and for `NEW` of an unchanged row.
- Test: `tests/differential/test_generated.py::test_seed_with_audit_triggers[0-time zones]`
- Cost: Those expressions are evaluated once more for each triggering row.
