# A long copy limited its account to 16 KiB/s

- Status: fixed
- Kind: promise
- Reproducer: `long_copy_throttles_account.py`
- Found by: the measurements of moves under a host's conditions
- Symptom: Once the commits made during a copy exceeded a fifth of `moves.pinned_budget`, the account fell from 200 to 9 commits a second.
- Cause: Every byte since the snapshot was charged to the budget, although retention kept those bytes for `change_log.min_age` anyway.
- Fix: Only the pinned bytes that retention could otherwise remove are charged. On a disk that is nearly full, retention keeps less, so more is charged.
- Test: `ProgressTest.TailThatRetentionKeepsAnywayDoesNotSlowTheAccount`, `DiskTest.RetentionWaitsForPins`
- Cost: None.
