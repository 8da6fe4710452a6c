# Variables and function results lost their `ZEROFILL` padding

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/zerofill_is_dropped_in_programs.sql`
- Found by: The independent check of `c7f2cd31`.
- Symptom: `CONCAT('INV-', NEW.number)` gave `INV-42` instead of `INV-000042`.
- Cause: Only column nodes kept the attribute.
- Fix: Nodes with a declared type keep it too.
- Test: `tests/differential/test_program_cases.py::test_case[trigger_defaults]`
- Cost: None.
