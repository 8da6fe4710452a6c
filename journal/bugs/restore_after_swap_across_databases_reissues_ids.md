# An in-place restore reissued ids after one `RENAME` swapped tables of two databases

- Status: fixed
- Kind: wrong answer
- Reproducer: `restore_after_swap_across_databases_reissues_ids.py`
- Found by: the independent check of the cluster and storage fixes
- Symptom: The next id was 1 instead of 51.
- Cause: The table that took the name counted as the only successor.
- Fix: Tables with the same column names in other databases count too, and those in the same database if no table took
  the name.
- Test: `tests/integration/test_restored_counters.py::test_auto_increment_follows_a_table_through_restores_and_databases`
- Cost: A restored table can skip the values of such a table.

In 3 of 100 random schedules, formerly 10, an id still recurred. In the two that were read, a table is restored under an earlier name, written and
dropped, and then restored under a later name. A restored table with an unknown name now counts as a successor of each dropped table with
its column names (`test_auto_increment_follows_a_dropped_table_through_a_restore_under_an_earlier_name`). The schedules were not run again.
`DROP DATABASE` lists no tables, so the same happened after it. Its tables now get those successors when their counters are looked up.
