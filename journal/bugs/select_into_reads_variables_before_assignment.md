# `SELECT ... INTO` reads an earlier target's old value

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/select_into_reads_variables_before_assignment.sql`
- Found by: The independent check of `c7f2cd31`.
- Symptom: `SELECT 4, a + 1 INTO a, b` computes `b` from the old `a`. MariaDB assigns from left to right.
- Cause: `Interpreter::select_into` collects the whole row before it assigns.
- Fix: `select_runner.cpp` evaluates and assigns the outputs in order, also for user variables. Later outputs read copies of a program's variables, so an interrupted step has changed nothing. Outputs that MariaDB takes from a temporary table are evaluated first. With `DISTINCT`, all outputs are.
- Test: `tests/differential/test_program_cases.py::test_case[select_into]`
- Cost: A query that reads one of its own targets copies the variables that it reads.
