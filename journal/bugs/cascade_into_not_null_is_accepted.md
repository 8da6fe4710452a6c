# Strict mode accepted ON UPDATE CASCADE from a nullable column into a NOT NULL one

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: The independent check of the SQL fixes.
- Symptom: Such a key could be created, or result from altering either column. MariaDB gives error 1005, 1830 or
  1833. The cascade of a NULL failed with error 1451, so no row was wrong.
- Cause: Only `SET NULL` was checked.
- Fix: Strict mode refuses the statement that introduces the conflict. Existing keys stay, and
  `foreign_key_checks=0` admits one that is added to an existing table.
  The first attempt also refused keys with another `ON DELETE` action than `RESTRICT`; the independent check found
  that MariaDB accepts them.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[cascade_into_not_null]`
- Cost: Such statements now fail, also those of a schema that MySQL accepts.
