# An import ignored the source's `init_connect`

- Status: fixed
- Kind: wrong answer
- Reproducer: `import/import_ignores_forced_client_character_set.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: An application that relied on its `SET NAMES` stored garbled text.
- Cause: The check did not read it, nor several other settings that change results.
- Fix: `init_connect` is a blocker. Three more variables become defaults of the account, and fixed settings that differ are warnings.
- Test: `tests/imports/test_definitions.py::test_init_connect_is_a_blocker`
- Cost: Such a source must clear the setting first.
