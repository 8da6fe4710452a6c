# MariaDB skips further ids after some explicit ones

- Status: open
- Kind: wrong answer
- Reproducer: `tests/known_bugs/generated_ids_have_other_gaps.sql`
- Found by: The replay of MariaDB's test statements.
- Symptom: After an explicit negative id, MariaDB can skip one id. After an explicit id under a larger
  `auto_increment_increment`, it continues at the next multiple. The ids here are unique and ascending too.
- Cause: InnoDB stores the next id, and the counter here the largest one used.
- Fix: None. Eight sequences with negative ids showed no rule to follow: a second negative id skips nothing. The
  increment was not attempted.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[generated_ids_have_other_gaps]`
- Cost: None.
