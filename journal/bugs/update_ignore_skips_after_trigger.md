# `UPDATE IGNORE` ran no AFTER trigger for a row that a key rejected

- Status: fixed
- Kind: wrong answer
- Reproducer: `python3 -m differential --audited`
- Found by: The differential test with audit triggers.
- Symptom: Audit tables had fewer rows than in MariaDB.
- Cause: Every skipped row was treated like one that fails a `CHECK`.
- Fix: `RowEditor` runs the AFTER triggers of an `UPDATE` for such a row, as MariaDB does.
- Test: `tests/differential/test_program_cases.py::test_case[trigger_paths]`,
  `tests/differential/test_generated.py::test_seed_with_audit_triggers`
- Cost: None.
