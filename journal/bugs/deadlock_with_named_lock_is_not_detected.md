# A deadlock through a session's first named lock was not detected

- Status: fixed
- Kind: hang
- Reproducer: `transactions/deadlock_with_named_lock_is_not_detected.py`
- Found by: the independent check of clients and connectors
- Symptom: Both sessions waited until a timeout.
- Cause: A named lock taken inside a transaction was in another lock group than that transaction.
- Fix: Each of a session's transactions joins the group of the one that is already open.
- Test: `tests/integration/test_named_lock_deadlocks.py::test_first_named_lock_is_part_of_deadlock_detection`
- Cost: None.
