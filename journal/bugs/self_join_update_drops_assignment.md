# A self-join UPDATE dropped assignments to a row whose key it changed

- Status: fixed
- Kind: loss
- Reproducer: `sql/self_join_update_drops_assignment.sql`
- Found by: the independent check "applications and outside suites"
- Symptom: One alias changed a row's primary key, and the other alias's assignment was skipped.
- Cause: The second target looked the row up by its old key.
- Fix: InnoDB tables give error 1706, as in MariaDB. In other engines, `MovedRows` follows the row.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[write_targets]`
- Cost: none
