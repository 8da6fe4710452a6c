# Renaming a child during its parent's `DELETE` left orphans

- Status: fixed
- Kind: wrong answer
- Reproducer: `transactions/renamed_child_escapes_foreign_key.py`
- Found by: the independent check of transactions and DDL
- Symptom: The `DELETE` succeeded instead of failing with error 1451.
- Cause: It looked up the child's old name in the new catalog, and skipped the missing table.
- Fix: It reads the list of children again whenever the catalog has changed.
- Test: `tests/integration/test_metadata_locking.py::test_renamed_child_still_protects_its_parent`
- Cost: None.
- Stored data: A `LEFT JOIN` from the child to the parent finds the orphans.
