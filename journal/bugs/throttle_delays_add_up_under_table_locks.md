# A move's throttle delayed sessions that held table locks

- Status: fixed
- Kind: promise
- Reproducer: the test below
- Found by: an independent check, which left only the symptom
- Symptom: While a move limited the account's write rate, writers that took turns under `LOCK TABLES` stalled for 4.4 s.
- Cause: The delay [follows a commit's release of its locks](very_slow_link_throttles_waiting_move.md). Table locks and named locks
  outlast the commit, so a waiter waited for each delay of each earlier holder.
- Fix: A commit whose session blocks another request takes its turn without waiting. The next sessions that request a table lock or
  a named lock wait for that turn first, for at most 0.5 s and concurrently. A waiter therefore meets at most one delay of a holder.
- Test: `MoveTest.TheDelaysOfThrottledWritersUnderATableLockDoNotAddUp`
- Cost: While another session waits for its lock, one session writes at full speed, and a move may converge only after it has unlocked.
