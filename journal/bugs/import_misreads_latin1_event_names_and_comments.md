# An import misreads the event names and comments of a `latin1` client

- Status: open
- Kind: wrong answer
- Reproducer: the test
- Found by: the independent check of the fixes after `c7f2cd31`
- Symptom: A `latin1` client has created an event with a non-ASCII name, or an event or routine with a non-ASCII `COMMENT`. The import succeeds, and `fällig` arrives as `fÃ¤llig`. Unless an event with such a name is `ON COMPLETION PRESERVE DISABLE`, the import instead refuses the account with "error 1539: Unknown event".
- Cause: Read in the code. MariaDB's `SHOW CREATE` returns an event's name and a `COMMENT` in UTF-8, but the body in `character_set_client`. `read_definition` in `src/importer/source/stored_objects.cpp` takes the whole text to be in `character_set_client`.
- Fix: Not attempted. The import should convert the name and the comment to `character_set_client`.
- Test: `tests/imports/test_open_import_bugs.py::test_non_ascii_name_or_comment_is_imported`, expected to fail with `latin1`
- Cost: None.
