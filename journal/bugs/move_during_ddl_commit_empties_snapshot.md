# After a move during a schema change, an older snapshot read the table as empty

- Status: fixed
- Kind: wrong answer
- Reproducer: `finds/move_during_ddl_commit_empties_snapshot.py`
- Found by: the independent check of client histories
- Symptom: A transaction got no rows and no error from a table that had been copied, or from a new index.
- Cause: The fence exported the catalog version of the last visible commit. If the schema change was only sequenced, the new owner took older snapshots to have its spaces.
- Fix: It exports the version of the last sequenced commit.
- Test: `tests/unit/txn_transaction/early_release_test.cpp::MoveCarriesTheVersionOfACatalogChangeThatIsNotVisibleYet`
- Cost: None.
