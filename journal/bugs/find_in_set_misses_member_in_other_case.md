# `FIND_IN_SET` missed a `SET` member in another letter case

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: The differential test, prepared statements, seed 6300049.
- Symptom: For a `utf8mb4_bin` column with the member `'abc'`, `FIND_IN_SET('ABC', tags)` was 0. MariaDB finds it.
- Cause: MariaDB looks a constant up in the definition without the column's collation.
- Fix: If the collation finds no member, the lookup ignores the case of ASCII letters.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[find_in_binary_set]`
- Cost: None.
- Stored data: Tables with expressions from f901cce keep the former results.
