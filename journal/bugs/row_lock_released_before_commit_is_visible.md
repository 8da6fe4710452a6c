# Updates that a `FOR UPDATE` lock on another row guarded were lost

- Status: fixed
- Kind: loss
- Reproducer: `transactions/row_lock_released_before_commit_is_visible.py`
- Found by: the independent check of client histories
- Symptom: Clients locked a customer, then read and wrote its balance. Over a third of the updates vanished, without a fault.
- Cause: A commit releases its locks before it is visible. The next holder waited only for the version of the row that it read, so its snapshot lacked a commit that had only locked that row.
- Fix: A commit records its sequence for each key, gap and space lock that it releases, in 1,024 slots by hash (`EarlyReleases`). A conflicting grant depends on it, and a new snapshot and the statement's reply both wait for that. One sequence for the whole account was rejected, because every locking statement of a busy account would wait for a sync. Holding locks until the commit is visible would limit a hot row to one commit per sync.
- Test: `tests/integration/test_row_locking.py::test_lock_on_unchanged_row_guards_other_rows`
- Cost: A hash for each grant and release, 16 KiB for each open account, and a needless wait for one sync when two locks share a slot. One account with 128 connections still sustains 3,000 transactions a second (three runs of each build, on a busy machine).
- Stored data: Applications that guard rows with a lock on another row may have lost updates or broken their own invariants. Only the application can detect that; the change log holds every overwritten value.
