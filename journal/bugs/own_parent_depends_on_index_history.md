# After rare alterations, a table's indexes are checked in another order than InnoDB's

- Status: open
- Kind: wrong answer
- Reproducer: `tests/known_bugs/own_parent_depends_on_index_history.sql`
- Found by: Generated tables and alterations, compared with MariaDB.
- Symptom: A row that references itself through a key other than the primary one is accepted where MariaDB gives
  error 1452 or 1451, or the reverse. This follows some changes of a
  unique column's nullability or length, and tables of earlier releases until `ALTER TABLE … FORCE`. Constraints
  always hold.
  In a table without a primary key, an upsert that conflicts with two rows can then update the other one (2 of 2,493
  generated histories, and 15 on f901cce).
  An `UPDATE` that violates both a foreign and a unique key can give error 1062 instead of 1451.
- Cause: MariaDB's answer depends on which alterations InnoDB rebuilt, and on when its keys were sorted.
- Fix: Partial. Ordering by definition or by creation refused rows that MariaDB accepts. Each index now stores
  InnoDB's position, which `ddl/index_write_order.cpp` maintains (`index_write_order.sql`). That left 4 of 5,940
  generated histories different, each by a rule of its own; f901cce differed in 2,306 of 2,470. To reset the
  positions, `FORCE`, and `OPTIMIZE TABLE` of a self-referencing table, can now wait for its transactions.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[own_parent_depends_on_index_history]`
- Cost: None.
