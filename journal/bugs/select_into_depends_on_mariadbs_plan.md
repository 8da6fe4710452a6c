# `SELECT … INTO` reads another value of an earlier target than MariaDB

- Status: open
- Kind: wrong answer
- Reproducer: `SET @a = 1; SELECT DISTINCT 2, @a + 1 INTO @a, @b`
- Found by: A comparison of 452 shapes with MariaDB 10.11, of which 93 differ. Before [the assignments were ordered](select_into_reads_variables_before_assignment.md), 278 did.
- Symptom: An item that reads an earlier target of its own statement gets the old value with `DISTINCT` or `GROUP BY` of a unique key, where MariaDB drops that clause; strict mode then does not apply either. It gets the new value in a subquery's index range, which MariaDB computes from the old one, and as a user variable for the scale of `ROUND`. Release 0.4.0 gave the old value everywhere. Use a separate `SET`.
- Cause: MariaDB's result depends on its plan, and can mix both values within one item.
- Fix: `output_timing.cpp` predicts one value for each item. With the old value for a range, a target that narrows the range gave another result, since MariaDB tests the new value too. `DISTINCT` needs its items before it knows the row, so it would have to evaluate them twice; that was not built.
- Test: `tests/differential/test_program_cases.py::test_select_into_reads_an_earlier_target`, expected to fail
- Cost: None.
