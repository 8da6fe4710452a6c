# An import doubled the backslashes of a comment

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: an independent check of the manual
- Symptom: The `COMMENT` of a routine or event that was created with `NO_BACKSLASH_ESCAPES` arrived with its backslashes doubled.
- Cause: MariaDB's `SHOW CREATE` escapes the comment whatever the object's `sql_mode` is.
- Fix: The import decodes the comment, and quotes it for that mode.
- Test: `tests/imports/test_definition_text.py::test_comment_without_backslash_escapes`
- Cost: None.
