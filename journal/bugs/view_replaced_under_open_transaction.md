# A view changed its meaning within a transaction

- Status: fixed
- Kind: wrong answer
- Reproducer: `transactions/view_replaced_under_open_transaction.py`
- Found by: interleavings against MariaDB
- Symptom: A transaction archived a view's rows, and then deleted other rows through the replaced view.
- Cause: Views had no metadata lock.
- Fix: Each use locks a space derived from the view's name (`get_lock_space`), and DDL locks it exclusively.
- Test: `tests/integration/test_metadata_locking.py::test_view_change_waits_for_its_users`
- Cost: DDL on a view waits for its users, as on MariaDB.
