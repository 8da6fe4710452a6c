# A `SELECT` that needs no row could start the snapshot at another statement than in MariaDB

- Status: fixed
- Kind: wrong answer
- Reproducer: the tests
- Found by: a comparison with MariaDB
- Symptom: `WHERE 1 = 0` took a snapshot only here. `LIKE NULL`, `EXPLAIN` of a unique lookup, and a subquery or `UNION` branch that is not evaluated took one only in MariaDB.
- Cause: MariaDB's snapshot starts when InnoDB is first searched, which its optimizer also does.
- Fix: The statement's end discards a new snapshot that no read has used, unless a move has sent it. `planner/contradictions.cpp` also spares the read for `id = 1 AND id = 2` and similar conjuncts, `IS NULL` of a `NOT NULL` column, and `IN` of an impossible subquery. Otherwise `executor/unevaluated_blocks.cpp` starts the snapshot for every block that names a table, even if it has not run, and `LIKE NULL` scans.

  Of 145 forms, half of them an independent check's, none starts the snapshot only in MariaDB. 16 start it only here, such as `tiny = 1000` and `name = @unset` on an indexed column.
  That check agrees that MariaDB then contradicts [its manual](https://mariadb.com/kb/en/transactions-repeatable-read), by which the first read establishes the snapshot.
- Test: In `tests/integration/test_lock_release.py`, `test_select_keeps_the_snapshot_only_if_it_searches_a_table` and `test_unevaluated_block_takes_the_snapshot_if_mariadb_reads_it`; `tests/integration/test_replay_locks.py::test_unused_snapshot_stays_discarded_on_the_next_owner`
- Cost: [An owner of f901cce](old_standby_replays_with_newer_snapshot.md) cannot replay such a transaction.
