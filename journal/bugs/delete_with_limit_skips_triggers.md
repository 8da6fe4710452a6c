# `DELETE … LIMIT` ran no trigger on a table with cascades

- Status: fixed
- Kind: loss
- Reproducer: `sql/delete_with_limit_skips_triggers.sql`
- Found by: The independent check of `c7f2cd31`.
- Symptom: Rows were deleted without their archiving trigger.
- Cause: Each write path had to enable triggers, and this one did not.
- Fix: `RowEditor` takes its purpose in the constructor, and runs BEFORE and AFTER triggers itself.
- Test: `tests/differential/test_program_cases.py::test_case[trigger_paths]`,
  `tests/differential/test_generated.py::test_seed_with_audit_triggers`
- Cost: None.
