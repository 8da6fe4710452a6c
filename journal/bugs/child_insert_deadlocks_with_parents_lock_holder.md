# A waiting child insert deadlocked with the holder of its parent's lock

- Status: fixed
- Kind: wrong answer
- Reproducer: `transactions/child_insert_deadlocks_with_parents_lock_holder.py`
- Found by: the independent check of transactions and DDL
- Symptom: The holder deleted the parent and got error 1213.
- Cause: The child's entries were written before its parent was locked.
- Fix: As in InnoDB, the parent is locked just before the index that the foreign key uses. Locking it before everything would make upserts of existing children wait for their parents.
- Test: `tests/integration/test_row_locking.py::test_waiting_child_insert_does_not_block_the_parents_holder`
- Cost: A second lookup of the parent for each checked foreign key.
