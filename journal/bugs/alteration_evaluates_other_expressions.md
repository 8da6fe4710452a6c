# Some alterations evaluate other checks and STORED columns than MariaDB

- Status: open
- Kind: wrong answer
- Reproducer: `tests/known_bugs/alteration_evaluates_other_expressions.sql`
- Found by: Generated tables and alterations, compared with MariaDB.
- Symptom: Widening an integer evaluates none, whereas MariaDB's copy recomputes them under the session's time zone
  and can give error 4025. It also recomputes a `STORED` column that `CHANGE` renames. A new column-level check
  applies to existing rows, and a new collation recomputes its dependants; MariaDB does neither.
  The independent check also saw differences when an input column is replaced, and in `IGNORE` and nullable forms of
  `AUTO_INCREMENT` alterations. These were not reduced.
- Cause: The two servers copy a table for different alterations.
- Fix: [Partial](table_copy_recomputes_stored_columns.md). The rest would have to change values unasked, or keep
  rows that contradict their definition.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[alteration_evaluates_other_expressions]`
- Cost: None.
