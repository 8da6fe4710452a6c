# Renaming a parent gave transactions an avoidable error 1213

- Status: fixed
- Kind: promise
- Reproducer: none
- Found by: a comparison with MariaDB
- Symptom: Transactions that wrote a parent and then its child failed 40 times beside 123 renames, and never on MariaDB.
- Cause: The rename locks the children too. It held one table while it waited for the other, so the transaction closed the cycle.
- Fix: The rename is the victim in its first 49 attempts, unless it renames [several tables](restarted_rename_lets_writes_overtake.md).
- Test: `tests/integration/test_lock_scope.py::test_rename_of_a_parent_gives_way_to_a_transaction`
- Cost: A rename of busy tables can take longer.
