# Two sessions held one named lock, and neither got an error

- Status: fixed
- Kind: wrong answer
- Reproducer: `sessions/replaced_owner_hides_lost_named_lock.py`
- Found by: the independent check of client histories
- Symptom: `RELEASE_LOCK` returned 1 on a replaced owner after another session had got the lock.
- Cause: Releases confirmed nothing.
- Fix: Each statement confirms the ownership before it runs. The exceptions are in `defers_confirmation()`.
  Confirming at the end would let `kNotOwner` follow an effect.
- Test: `tests/faults/test_stale_reads.py::test_replaced_owner_gives_no_stale_reply`
- Cost: Each statement in a transaction, and each statement without tables, now waits for one round trip to the
  standby. Autocommit writes, `BEGIN`, `ROLLBACK` and a `COMMIT` with changes do not.
