# An `UPDATE` with a derived table ran no trigger

- Status: fixed
- Kind: loss
- Reproducer: `sql/update_with_derived_table_skips_triggers.sql`
- Found by: The independent check of `c7f2cd31`.
- Symptom: Rows changed without validation or audit rows.
- Cause: Each write path had to enable triggers and run the AFTER triggers, and this one did neither.
- Fix: `RowEditor` takes its purpose in the constructor, and runs BEFORE and AFTER triggers itself.
- Test: `tests/differential/test_program_cases.py::test_case[trigger_paths]`,
  `tests/differential/test_generated.py::test_seed_with_audit_triggers`
- Cost: None.
