# `TYPE OF` ignores privileges and temporary tables

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: A follow-up of suspected bugs.
- Symptom: A variable takes the type of a base table that a temporary table hides, or that the program's login may not read.
- Cause: The type is resolved when the program is compiled, and all sessions share the result.
- Fix: Each activation requires `SELECT`, and gets error 1235 if a temporary table hides the table.
- Test: `tests/integration/test_stored_programs.py::test_type_of_needs_a_readable_base_table`
- Cost: `TYPE OF` a temporary table is refused, and works in MariaDB.
