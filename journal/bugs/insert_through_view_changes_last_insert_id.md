# An insert through a view exposed a hidden id

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: the independent client check
- Symptom: `LAST_INSERT_ID()` changed although the view omits the column.
- Cause: Every generated value set it.
- Fix: It keeps its value for such a view, as in MariaDB.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[write_side_effects]`
- Cost: none
