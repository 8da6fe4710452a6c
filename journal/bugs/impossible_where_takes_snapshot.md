# A `SELECT` that needs no row can start the snapshot at another statement than in MariaDB

- Status: open
- Kind: wrong answer
- Reproducer: the test
- Found by: a comparison with MariaDB
- Symptom: `LIKE NULL`, `EXPLAIN` of a unique lookup, and a subquery or `UNION` branch that is not evaluated take no snapshot, but do in MariaDB. A value beyond the type of a secondary index, or an unset variable beside an indexed string, takes one, but does not in MariaDB. All reads of a transaction still see one snapshot, taken after its start.
- Cause: MariaDB's snapshot starts when InnoDB is first searched, which its optimizer also does.
- Fix: Partial. The statement's end discards a new snapshot that no read has used, unless a move has sent it. `planner/contradictions.cpp` also spares the read for `id = 1 AND id = 2` and similar conjuncts, `IS NULL` of a `NOT NULL` column, and `IN` of an impossible subquery. `HAVING 0` reads nothing either. A unique lookup of a computed NULL, as in `id = @unset`, takes the snapshot. The remaining forms would need the evaluation order of MariaDB's optimizer.
- Test: `tests/integration/test_lock_release.py::test_select_keeps_the_snapshot_only_if_it_searches_a_table`, `tests/integration/test_replay_locks.py::test_unused_snapshot_stays_discarded_on_the_next_owner`; `tests/integration/test_lock_release.py::test_unevaluated_unique_lookup_takes_the_snapshot` is expected to fail
- Cost: [An owner of f901cce](old_standby_replays_with_newer_snapshot.md) cannot replay such a transaction.
