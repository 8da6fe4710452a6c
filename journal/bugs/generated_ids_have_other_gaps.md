# After a larger increment, a MyISAM table skips more ids than in MariaDB

- Status: open
- Kind: wrong answer
- Reproducer: `tests/known_bugs/generated_ids_have_other_gaps.sql`
- Found by: The replay of MariaDB's test statements.
- Symptom: After 3 and a generated 11 under an `auto_increment_increment` of 10, an increment of 1 gives 14 in a MyISAM or
  Aria table, and 12 in MariaDB. The ids here are unique and ascending too.
- Cause: A reservation adds the whole increment to the counter, whatever its value, so that a replay can repeat it.
- Fix: Partial. InnoDB tables now continue from the next value of the larger sequence, as in MariaDB. The other engines
  need a reservation that rounds to the sequence atomically, which the counters lack.
  MariaDB also skips ids after an explicit one that is negative or under a larger increment, but only if the same open
  table has generated an id. After `FLUSH TABLES` it gives our ids, as an independent check has confirmed, so that stays.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[ids_after_larger_increment]`,
  `[table_cache_dependent_values]`; for the rest, `[generated_ids_have_other_gaps]`
- Cost: None.
