# `CONCAT` in `SELECT … INTO` reads an earlier target's new value

- Status: fixed
- Kind: wrong answer
- Reproducer: `select_into_concat_reads_new_target_value.sql`
- Found by: An independent check of `f51ed5b6`.
- Symptom: `SELECT parent_id, CONCAT(node_id, '/', path) INTO node_id, path` builds another path than in MariaDB. No release had this bug.
- Cause: Every later output read the new value. MariaDB has copied the old one where it converts a number to text, sorts an `IN` list, builds an index key or starts a group.
- Fix: `output_timing.cpp` finds such outputs, which are evaluated before the assignments. [Some shapes still differ](select_into_depends_on_mariadbs_plan.md).
- Test: `tests/differential/test_program_cases.py::test_case[select_into]`
- Cost: Each execution walks the outputs' expressions.
