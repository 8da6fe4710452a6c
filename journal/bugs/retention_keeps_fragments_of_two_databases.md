# Large transactions that wrote two databases escaped the change log budget

- Status: fixed
- Kind: hang
- Reproducer: `retention_keeps_fragments_of_two_databases.py`
- Found by: the independent check of disks and operator's procedures
- Symptom: An account had 730 MiB of logs under a budget of 250 MiB, reported 38 MiB, and filled the disk.
- Cause: A fragment file stays until every database has released it, but each database's share stopped counting at its
  own release.
- Fix: Released shares count towards the account's size and the budget until the file goes.
- Test: `tests/integration/test_history_resources.py::test_budget_counts_fragments_that_another_database_retains`
- Cost: Only `budget` and `retention_age` bound those shares. Charging them to the small database was rejected, since
  its history would then end at `target_size`.
