# A DELETE of a child and its parent failed with error 1451

- Status: fixed
- Kind: promise
- Reproducer: `sql/multi_table_delete_ignores_join_order.sql`
- Found by: the independent check "SQL answers"
- Symptom: The join read the child first, but the list of targets named the parent first.
- Cause: Targets changed in the order of the list.
- Fix: They change in the order of the join, as in MariaDB.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[write_targets]`
- Cost: none
