# `log show --json` printed invalid UTF-8

- Status: fixed
- Kind: wrong answer
- Reproducer: `operations/surrogate_in_row_breaks_log_show_json.py`
- Found by: The independent check of the operator's tools.
- Symptom: A strict reader failed at a row with encoded surrogates.
- Cause: The bytes were copied into the JSON text.
- Fix: Surrogates are written as escapes.
- Test: `tests/integration/test_admin_commands.py::test_log_show_escapes_surrogates`
- Cost: None.
