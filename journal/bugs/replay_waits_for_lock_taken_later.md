# After a failover, a replayed transaction can wait 50 s and then get error 1213

- Status: open
- Kind: hang
- Reproducer: `sessions/replay_waits_for_lock_taken_later.py`
- Found by: The independent check of client histories.
- Symptom: A `READ COMMITTED` scanning `DELETE` beside an `UPDATE`, or an `INSERT` beside `SKIP LOCKED`. Both
  pass on f901cce.
- Cause: Inferred: sessions replay in any order, so one meets a lock that was first taken later.
- Fix: Not attempted yet.
- Test: `tests/known_bugs/test_known_bugs.py::test_reproducer_passes`
- Cost: None.
