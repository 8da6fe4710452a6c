# `CREATE TABLE … SELECT` made a `DECIMAL` of 81 digits

- Status: fixed
- Kind: wrong answer
- Reproducer: The test below.
- Found by: The list of unreproduced leads of the independent SQL check.
- Symptom: The column had a precision that no `CREATE TABLE` accepts.
- Cause: It took a literal's type unchanged.
- Fix: The precision is at most 65. Fractional digits go first, whereas MariaDB keeps them and clamps the
  integer part.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[long_decimals]`
- Cost: None.
- Stored data: `information_schema.columns` shows such columns; use `ALTER TABLE … MODIFY` before a dump.
