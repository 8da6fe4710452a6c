# `SELECT ... INTO` reads an earlier target's old value

- Status: open
- Kind: wrong answer
- Reproducer: `sql/select_into_reads_variables_before_assignment.sql`
- Found by: The independent check of `c7f2cd31`.
- Symptom: `SELECT 4, a + 1 INTO a, b` computes `b` from the old `a`. MariaDB assigns from left to right.
- Cause: `Interpreter::select_into` collects the whole row before it assigns.
- Fix: Not attempted. The select list would have to assign while it is evaluated, and an interrupted step to undo that.
- Test: `tests/differential/test_open_program_bugs.py::test_result_equals_mariadbs[select_into_reads_variables_before_assignment]`, expected to fail
- Cost: None.
