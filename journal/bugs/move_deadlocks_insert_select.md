# A move turned the wait of one `INSERT … SELECT` for another into a deadlock

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of the core
- Symptom: After a move, the first of two such statements with overlapping unique values got error 1213. f901cce passes.
- Cause: A regression of [the statement lock](insert_select_ids_are_not_consecutive.md). A move carried the first statement's key locks but not that lock, which the second then took.
- Fix: The move [reserves](move_lets_writes_overtake_waiting_rename.md) it for its holder.
- Test: `tests/integration/test_metadata_locking.py::test_insert_select_regains_its_statement_lock_after_a_move`
- Cost: Other inserts wait until the statement has restarted. The reservation lasts 1 s, so a statement that needs longer for its first row can still deadlock.
