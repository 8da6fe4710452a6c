# MariaDB skips further ids after some explicit ones

- Status: open
- Kind: wrong answer
- Reproducer: `tests/known_bugs/generated_ids_have_other_gaps.sql`
- Found by: The replay of MariaDB's test statements.
- Symptom: After an explicit negative id, MariaDB can skip one id. After an explicit id under a larger
  `auto_increment_increment`, it continues at the next multiple. The ids here are unique and ascending too.
- Cause: InnoDB stores the next id, and the counter here the largest one used.
- Fix: None. Both skips depend on MariaDB's table cache: they occur only if the same open table has generated an id,
  and a `FLUSH TABLES` before the explicit id makes MariaDB give the ids that tenantdb gives. One case is
  deterministic: after 3 and a generated 11 under an increment of 10, an increment of 1 gives 21 there and 14 here.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[generated_ids_have_other_gaps]`
- Cost: None.
