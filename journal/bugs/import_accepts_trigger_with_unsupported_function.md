# An import accepted programs that call unsupported functions

- Status: fixed
- Kind: promise
- Reproducer: `import/import_accepts_trigger_with_unsupported_function.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: After the switch, every insert failed with error 1235.
- Cause: The check only created each program, which resolves none of its body's names.
- Fix: It parses each body, and such a call is a blocker.
- Test: `tests/imports/test_definitions.py::test_check_of_a_whole_server`
- Cost: Dynamic SQL remains unchecked.
