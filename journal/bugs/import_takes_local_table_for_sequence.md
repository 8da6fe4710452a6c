# An import takes a program's own `seq_1_to_3` for a Sequence table

- Status: open
- Kind: promise
- Reproducer: the test
- Found by: an independent check of the manual
- Symptom: A program with a temporary table or a common table expression named like `seq_1_to_3` is a blocker, although it would work.
- Cause: The check sees the table names of a program without their scopes.
- Fix: Not attempted. It needs the scope of each name, and a temporary table can also come from the caller. Rename the table at the source.
- Test: `tests/imports/test_definition_text.py::test_local_table_named_like_a_sequence`, expected to fail
- Cost: None.
