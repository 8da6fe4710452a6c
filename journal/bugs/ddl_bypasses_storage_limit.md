# Schema changes exceeded the storage limit

- Status: fixed
- Kind: promise
- Reproducer: `transactions/ddl_bypasses_storage_limit.py`
- Found by: the independent check of guards and bad input
- Symptom: `CREATE OR REPLACE TABLE … SELECT` and `ALTER TABLE` stored 96 MiB under a limit of 10 MiB.
- Cause: Every commit with a drop was exempt, and batches had no limits.
- Fix: A commit's growth is net of the spaces that it drops. Batches may use the limit plus what the statement replaces.
- Test: `tests/integration/test_schema_change_commits.py::test_storage_limit_applies_to_the_net_growth`
- Cost: A table copy fails if the account would still be over its limit afterwards.
