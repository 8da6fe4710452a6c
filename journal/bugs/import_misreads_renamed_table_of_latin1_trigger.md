# An import misread the renamed table of a `latin1` trigger

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: an independent check of the manual
- Symptom: A `latin1` client had created a trigger, and its table was later renamed to `tä`. The import stopped with "Table 'db.tÃ¤' doesn't exist".
- Cause: `RENAME TABLE` writes the new name into the trigger's definition in UTF-8.
- Fix: The import converts that name to the trigger's `character_set_client`.
- Test: `tests/imports/test_definition_text.py::test_latin1_trigger_of_a_renamed_table`
- Cost: It is still a blocker if that character set lacks a character of the name, or if the renaming session had `ANSI_QUOTES`.
