# `EXECUTE … USING` dropped an argument's collation

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: an independent check of sessions
- Symptom: With `@v = 'a' COLLATE utf8mb4_bin`, `? = 'A'` was true. In MariaDB it is false. Comparisons with a column were right, because its collation takes precedence.
- Cause: Every text parameter had the connection's collation. MariaDB keeps the argument's unless it must convert the character set.
- Fix: A string parameter carries its collation, and a cached plan applies only to the same one.
- Test: `tests/integration/queries/execute_parameter_collations.sql`
- Cost: None.
