# `SELECT … INTO` reads another value of an earlier target than MariaDB

- Status: open
- Kind: wrong answer
- Reproducer: `SET @a = 1; SELECT 2, (SELECT COUNT(*) FROM t WHERE id <= @a) INTO @a, @b`
- Found by: A comparison of 452 shapes with MariaDB 10.11, of which 93 differ. Before [the assignments were ordered](select_into_reads_variables_before_assignment.md), 278 did.
- Symptom: An item that reads an earlier target of its own statement gets the new value in a subquery's index range, which MariaDB computes from the old one, and as a user variable for the scale of `ROUND`. It gets the old value, without strict mode, if `DISTINCT` is combined with `GROUP BY` or `ORDER BY` and MariaDB drops it. In an ordered join, both follow the join order, which can differ. Release 0.4.0 gave the old value everywhere. Use a separate `SET`.
- Cause: MariaDB's result depends on its plan, and can mix both values within one item.
- Fix: Partial. `output_timing.cpp` predicts one value for each item. It now drops `GROUP BY` of a unique key as MariaDB does, and `DISTINCT` of a unique key or of a single row. Of 294 further shapes, 63 differ instead of 116, and none newly; about a third of them only in a quotient's digits. With the old value for a range, a target that narrows the range gave another result, since MariaDB tests the new value too. `ROUND` likewise takes its type from the old value and its digits from the new one, so each needs both values in one evaluation; that was not built. Sort keys and groups can share the slots of `DISTINCT`, so it stays beside them.
- Test: `tests/differential/test_program_cases.py::test_select_into_reads_an_earlier_target`, of which `range` and `scale` are expected to fail
- Cost: None.
