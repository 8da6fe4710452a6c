# A table's restore let a running event delete the rows again

- Status: fixed
- Kind: loss
- Reproducer: `table_restore_lets_running_event_delete_rows_again.py`
- Found by: the independent check of `7646b781` and its successors
- Symptom: After `restore --in-place --table`, the run that had deleted the table's rows went on and deleted them again.
- Cause: Only the restore of a database's programs removed its runs, and `--table` skips that step.
- Fix: A table's restore ends the unfinished runs of the table's database. The definitions and timers stay.
- Test: `tests/integration/test_restored_events.py::test_in_place_restore_ends_a_run_and_keeps_the_schedule[table]`
- Cost: The runs of that database that never use the table end too. A run of another database's event continues, like any client.
