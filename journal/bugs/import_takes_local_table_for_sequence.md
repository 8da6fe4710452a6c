# An import takes a program's own `seq_1_to_3` for a Sequence table

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: an independent check of the manual
- Symptom: A program with a temporary table or a common table expression named like `seq_1_to_3` is a blocker, although it would work.
- Cause: The check sees the table names of a program without their scopes.
- Fix: The parser marks the names that a `WITH` clause in scope defines. The check also accepts a name that any program of the account creates as a temporary table.
- Test: `tests/imports/test_definition_text.py::test_local_table_named_like_a_sequence` and `test_sequence_outside_the_scope_of_a_local_table`
- Cost: A temporary table that only the application or dynamic SQL creates is still a blocker. A program that reads a Sequence table is not one if another program creates a temporary table of that name.
