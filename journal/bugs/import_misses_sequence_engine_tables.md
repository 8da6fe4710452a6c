# `import` accepts programs that read `seq_1_to_N`

- Status: open
- Kind: promise
- Reproducer: the test
- Found by: a follow-up of suspected bugs
- Symptom: A procedure reads a table of MariaDB's Sequence engine. Neither `import --check` nor the import reports it, and after the switch the call gets error 1146.
- Cause: tenantdb has no such tables. The import checks the functions and databases that a program names, but not its tables.
- Fix: Not attempted. It should be a blocker.
- Test: `tests/imports/test_open_import_bugs.py::test_program_with_a_sequence_engine_table_is_reported_or_works`, expected to fail
- Cost: None.
