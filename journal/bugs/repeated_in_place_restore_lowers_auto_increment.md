# An in-place restore reissued `AUTO_INCREMENT` values after an earlier restore or a rename across databases

- Status: fixed
- Kind: wrong answer
- Reproducer: `repeated_in_place_restore_lowers_auto_increment.py`
- Found by: the independent check of disks and operator's procedures
- Symptom: The next id was 2 instead of 52.
- Cause: `CounterHistory` linked a space to its successor only within one record of one database.
- Fix: It links spaces within a whole commit, and follows a table's first and last name through later commits, also
  into a database that was created again.
- Test: `tests/integration/test_restored_counters.py::test_auto_increment_follows_a_table_through_restores_and_databases`
- Cost: A restored table can skip values: those of a later table with its name, or of a table with the same column
  names that one statement moved to another database with it, both under new names.
