# Three generated queries differ from MariaDB

- Status: open
- Kind: wrong answer
- Reproducer: `tests/known_bugs/generated_queries_differ_in_rare_cases.sql`
- Found by: The differential test, seeds 6600710, 6601120 and 6601224.
- Symptom:
  1. `FLOOR(a - b)` of unsigned `DECIMAL` columns is -1 for a difference of -1; MariaDB gives 0.
  2. `JSON_VALID('- ')` is 0; MariaDB gives 1.
  3. `IS NULL` matches a zero date in a derived table on the inner side of an outer join; in MariaDB it does not.
- Cause: MariaDB apparently types the first result as unsigned, accepts that malformed number, and moves the derived
  table's condition into `ON`.
- Fix: Not attempted.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[generated_queries_differ_in_rare_cases]`
- Cost: None.
