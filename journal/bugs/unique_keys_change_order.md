# An upsert changed another row after a unique column became NOT NULL

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: Generated tables and alterations, compared with MariaDB.
- Symptom: If the new row conflicted with two rows, in different unique keys, it updated the other one than MariaDB.
- Cause: Every alteration sorted the keys. MariaDB sorts them only when it adds one.
- Fix: A table with a primary key follows that rule. Without one, a key can become the primary key, and [its order
  can still differ](own_parent_depends_on_index_history.md).
  The independent check found that a later `ADD KEY` brought the bug back, so an insert now reports its conflicts in
  InnoDB's order instead of the definition's.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[index_write_order]`
- Cost: None.
- Stored data: Existing tables keep their order.
