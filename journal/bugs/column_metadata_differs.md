# Result columns reported the scale 39, and a fourfold `TEXT` length

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: A comparison with MariaDB.
- Symptom: A `FLOAT` or `DOUBLE` had `decimals=39` instead of 31. With `character_set_results=NULL`, a `TEXT` had the length 262,140, which JDBC takes for a `MEDIUMTEXT`.
- Cause: The internal floating scale was sent, and a limit in bytes was multiplied although nothing was converted.
- Fix: `get_column_metadata` follows the protocol in both.
- Test: `tests/integration/test_queries.py::test_column_metadata_matches_mariadb`
- Cost: None.
