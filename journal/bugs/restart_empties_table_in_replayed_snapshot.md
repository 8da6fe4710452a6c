# After a restart, a replayed snapshot read a new index as empty

- Status: fixed
- Kind: wrong answer
- Reproducer: `finds/restart_empties_table_in_replayed_snapshot.py`
- Found by: the independent check of client histories
- Symptom: A transaction whose snapshot preceded `CREATE INDEX` got no rows and no error.
- Cause: The catalog version was set before redo, so it was older than the snapshot's.
- Fix: Each term of ownership sets it again, after redo.
- Test: `tests/unit/txn_store/catalog_version_test.cpp::CoversTheCommitsThatRedoApplies`
- Cost: None.
