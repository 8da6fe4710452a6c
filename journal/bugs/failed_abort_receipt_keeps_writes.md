# Error 1213 left a transaction open if the receipt of an abort failed

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: reading the code for [the full disk's fix](full_disk_omits_abort_receipt.md), which lets that commit fail
- Symptom: With an injected commit failure, a failed `INSERT` got error 1213, and the next `COMMIT` stored its first rows. `LOCK TABLES` got the error and kept its locks, in a session with a named lock. f901cce has no such receipt.
- Cause: Nothing rolled back after `kAborted` from `rollback_statement`, or from the end of `LOCK TABLES`.
- Fix: The first rolls the transaction back, and the second releases its locks.
- Test: `tests/unit/mysql_failover/abort_receipt_test.cpp`
- Cost: None.
