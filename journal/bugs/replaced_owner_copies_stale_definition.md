# A replaced owner answered from an outdated catalog

- Status: fixed
- Kind: wrong answer
- Reproducer: `sessions/replaced_owner_copies_stale_definition.py`
- Found by: the independent check of client histories
- Symptom: `USE` of a dropped database succeeded, `CREATE TEMPORARY TABLE ... LIKE` copied a dropped column, and
  writes in a transaction returned stale counts.
- Cause: Only chosen statements confirmed the ownership.
- Fix: Each statement confirms the ownership before it runs. The exceptions are in `defers_confirmation()`.
  Confirming at the end would let `kNotOwner` follow an effect.
- Test: `tests/faults/test_stale_reads.py::test_replaced_owner_gives_no_stale_reply`
- Cost: Each statement in a transaction, and each statement without tables, now waits for one round trip to the
  standby. Autocommit writes, `BEGIN`, `ROLLBACK` and a `COMMIT` with changes do not.
