# Every integer of `information_schema` and `SHOW` was a `BIGINT UNSIGNED`

- Status: fixed
- Kind: wrong answer
- Reproducer: the tests
- Found by: an independent check of drivers
- Symptom: JDBC returned a `BigInteger` where MariaDB gives a `Long` or an `Integer`. `NON_UNIQUE - 1` got error 1690.
- Cause: Virtual tables had one integer type.
- Fix: Each column has MariaDB's width and signedness.
- Test: `tests/integration/test_metadata_types.py`
- Cost: None.
