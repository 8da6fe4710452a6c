# After rare alterations, a table's indexes were checked in another order than InnoDB's

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: Generated tables and alterations, compared with MariaDB.
- Symptom: A row that references itself through a key other than the primary one was accepted where MariaDB gives
  error 1452 or 1451, or the reverse. In a table without a primary key, an upsert that conflicts with two rows could update
  the other one. Constraints always held.
- Cause: MariaDB's answer depends on which alterations InnoDB rebuilt, and on when its keys were sorted.
- Fix: Ordering by definition or by creation refused rows that MariaDB accepts. Each index stores InnoDB's position, which
  `ddl/index_write_order.cpp` maintains. That left 4 of 5,940 generated histories different, after changes of a unique
  column's nullability or length. Keys are now sorted again only if one is new or the table loses its clustered key.
  2,500 further histories of such changes agree in the order of keys and in the insert of such a row.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[index_write_order]`, `[unsorted_unique_keys]`
- Cost: To reset the positions, `FORCE`, and `OPTIMIZE TABLE` of a self-referencing table, can wait for its transactions.
- Stored data: Releases up to 0.2.0 recorded no history of indexes. `ALTER TABLE … FORCE` gives their tables the order of a new one.
