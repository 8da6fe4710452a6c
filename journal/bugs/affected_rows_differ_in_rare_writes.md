# Three kinds of writes count other rows than MariaDB

- Status: open
- Kind: wrong answer
- Reproducer: `tests/known_bugs/affected_rows_differ_in_rare_writes.sql`
- Found by: The replay of MariaDB's test statements.
- Symptom: The stored rows are equal. MariaDB counts the rows that a multi-table `UPDATE IGNORE` skips, and not
  those of a multi-table `DELETE` that a cascade removes first. It counts 1 instead of 2 for a `REPLACE` of an
  identical row in a table with a unique `BLOB`.
- Cause: The count here is that of the rows written. For the `DELETE`, the join order differs.
- Fix: None. MariaDB's single-table `UPDATE IGNORE` counts 0 for the same skipped row, so following it would report
  a change that did not happen. The `DELETE` needs MariaDB's join order. The `REPLACE` was not attempted.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[affected_rows_differ_in_rare_writes]`
- Cost: None.
