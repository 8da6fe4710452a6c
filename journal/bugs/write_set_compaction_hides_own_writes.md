# A large transaction stopped seeing some of its own writes

- Status: fixed
- Kind: wrong answer
- Reproducer: `transactions/write_set_compaction_hides_own_writes.py`
- Found by: the independent check of transactions and DDL
- Symptom: After 1 MiB of writes, rows that it had changed and restored showed the snapshot's older version.
- Cause: Compaction dropped changes whose before and after images were equal.
- Fix: It keeps them while the transaction has a lasting snapshot.
- Test: `tests/integration/test_row_locking.py::test_restored_row_stays_visible_in_a_large_transaction`
- Cost: None.
