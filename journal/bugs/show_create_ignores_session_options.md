# `SHOW CREATE` ignored `sql_quote_show_create` and parts of `sql_mode`

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: A comparison with MariaDB.
- Symptom: Names were always quoted, and expressions and views kept backquotes under `ANSI_QUOTES`. `ANSI`,
  `NO_FIELD_OPTIONS` and `NO_KEY_OPTIONS` omitted nothing.
- Cause: The options were not read.
- Fix: The formatters omit those options, and `requote_identifiers` rewrites the quotes of the finished text. Unlike
  MariaDB, it keeps them on names such as `1e1` and `_utf8mb4`, which would not parse without.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[show_create_options]`
- Cost: None.
