# An in-place restore of a dropped table reissued the id of a rolled-back insert

- Status: fixed
- Kind: wrong answer
- Reproducer: `restore_of_dropped_table_reissues_reserved_id.py`
- Found by: an independent check of the restore's counters
- Symptom: After `BEGIN`, `INSERT`, `ROLLBACK`, `DROP TABLE` and a restore, the next insert got the same id. So it did after
  `DROP DATABASE` and `RENAME TABLE`.
- Cause: The restore read stored counters, but only the reservation covers values that no commit used.
- Fix: The last reservation of the table and of each successor counts too, unless the live table has the exact counter.
- Test: `tests/integration/test_restored_counters.py::test_id_of_a_rolled_back_insert_is_not_reissued`
- Cost: A restored table can skip the unused values of a reservation, as after a crash.
