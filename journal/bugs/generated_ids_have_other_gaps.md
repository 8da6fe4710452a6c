# After a larger increment, the next id differed from MariaDB

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: The replay of MariaDB's test statements.
- Symptom: After 3 and a generated 11 under an `auto_increment_increment` of 10, an increment of 1 gave 14. MariaDB gives
  21 in InnoDB, and 12 in MyISAM and Aria.
- Cause: A reservation added the whole increment to the counter, whatever its value.
- Fix: InnoDB tables raise the counter to just below the sequence's next value. The other engines reserve one value
  and then the rest of the range, which a replay can repeat; a concurrent reservation between the two leaves a gap.
  MariaDB also skips ids after an explicit one that is negative or under a larger increment, but only if the same open
  table has generated an id. After `FLUSH TABLES` it gives our ids, as an independent check has confirmed, so that stays.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[ids_after_larger_increment]`,
  `[table_cache_dependent_values]`
- Cost: Two changes of the counter for each reservation under an increment above 1.
