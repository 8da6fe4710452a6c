# A `SELECT` with an impossible `WHERE` can take the transaction's snapshot

- Status: open
- Kind: wrong answer
- Reproducer: the tests
- Found by: a comparison with MariaDB
- Symptom: Later reads of the transaction miss commits that MariaDB's show, because its snapshot starts only when InnoDB is searched. Of 39 forms of statement, six still take it earlier than MariaDB: `id = 1 AND id = 2` with and without an index, `IS NULL` of a primary key, a value beyond the type of a secondary index, `HAVING 0`, and `IN` of an impossible subquery. Some now take it later than MariaDB and f901cce: `id = @unset`, `LIKE NULL`, `EXPLAIN` of a lookup, a join with an empty temporary table, and a subquery or `UNION` branch that is not evaluated. All reads of a transaction still see one snapshot, taken after its start.
- Cause: `TableLocker::lock_tables` takes the snapshot before the plan runs, so that no move falls between a result's first packet and its snapshot.
- Fix: Partial. The statement's end discards a new snapshot that no read has used, unless a move has sent it. That corrects `WHERE 1 = 0`, `id = NULL`, empty ranges, `LIMIT 0` and `EXPLAIN`. It fails for the forms above, where only one of the two optimizers proves the result empty.
- Test: `tests/integration/test_lock_release.py::test_select_keeps_the_snapshot_only_if_it_searches_a_table`, `tests/integration/test_replay_locks.py::test_unused_snapshot_stays_discarded_on_the_next_owner`; `tests/integration/test_lock_release.py::test_contradictory_equalities_take_no_snapshot` is expected to fail
- Cost: [An owner of f901cce](old_standby_replays_with_newer_snapshot.md) cannot replay such a transaction.
