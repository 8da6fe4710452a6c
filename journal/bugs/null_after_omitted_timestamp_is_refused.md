# A non-strict insert refuses a NULL after an omitted `TIMESTAMP`

- Status: fixed
- Kind: client error
- Reproducer: Seed 5730087 of the differential test, with `--audited`
- Found by: The differential test.
- Symptom: With a `BEFORE` trigger, a one-row insert that omits a `TIMESTAMP NOT NULL` without a default gets error 1048 for NULL in a later column. MariaDB warns.
- Cause: `RowEditor` relaxed the check after every missing column except a `TIMESTAMP`.
- Fix: It does so after that too.
- Test: `tests/differential/test_program_cases.py::test_case[omitted_columns]`
- Cost: None.
