# `import` accepts programs that read `seq_1_to_N`

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: a follow-up of suspected bugs
- Symptom: A procedure reads a table of MariaDB's Sequence engine. Neither `import --check` nor the import reports it, and after the switch the call gets error 1146.
- Cause: tenantdb has no such tables. The import checks the functions and databases that a program names, but not its tables.
- Fix: Such a table is a blocker, and so is a table of `information_schema` that tenantdb lacks. Each round checks the programs again, because one that was created during the import was not checked at all.
- Test: `tests/imports/test_definitions.py::test_check_of_a_whole_server`, `::test_program_created_during_the_import_is_checked`
- Cost: None.
