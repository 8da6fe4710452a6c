# `MAX` of a condition was a number in JSON

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/json_of_max_condition_is_number.sql`
- Found by: The independent check of clients and SQL.
- Symptom: `JSON_OBJECT` wrote 1 instead of true.
- Cause: The aggregate's type was no condition.
- Fix: `MIN` and `MAX` keep that property. MariaDB itself loses it when it groups through a temporary table.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[concatenating_aggregates]`
- Cost: None.
