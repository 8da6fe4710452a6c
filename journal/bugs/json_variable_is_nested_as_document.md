# A `JSON` variable was nested as a document

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/json_variable_is_nested_as_document.sql`
- Found by: The independent check of `c7f2cd31`.
- Symptom: `JSON_OBJECT('k', parameter)` embedded a document, where MariaDB embeds a string.
- Cause: Variables and function results had the type of a `JSON` column.
- Fix: They are `LONGTEXT`. `NEW` and `OLD` keep their column's type.
- Test: `tests/differential/test_program_cases.py::test_case[value_types]`
- Cost: None.
