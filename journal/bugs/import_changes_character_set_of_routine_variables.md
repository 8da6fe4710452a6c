# An import changed the collation of routines' variables

- Status: fixed
- Kind: wrong answer
- Reproducer: `import/import_changes_character_set_of_routine_variables.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: A routine that predated `ALTER DATABASE` gave other results.
- Cause: Its `Database Collation` was ignored.
- Fix: The database has that collation while the program is created.
- Test: `tests/imports/test_definitions.py::test_programs_keep_the_collation_of_their_creation`
- Cost: None.
