# `SET SESSION TRANSACTION` leaves an earlier `SET TRANSACTION` in force

- Status: fixed
- Kind: wrong answer
- Reproducer: `session_isolation_does_not_replace_pending_one.py`
- Found by: An independent check of `6337062d`.
- Symptom: The next transaction has the earlier isolation level or access mode, although `@@tx_isolation` shows the later one.
- Cause: The assignment did not touch `TransactionControl::Overrides`.
- Fix: Outside a transaction, it cancels the override of the same characteristic.
- Test: `tests/differential/test_isolation.py`, "session characteristics replace those of the next transaction"
- Cost: None.
