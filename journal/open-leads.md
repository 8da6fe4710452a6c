# Unsettled leads

Bugs without a reproducer in the project. Each was read in the code or seen a few times.

| Area | Lead |
|---|---|
| Servers | A one-copy or new account can still be created under an unmounted mount point. |
| | A takeover from an owner whose RPC port is blocked takes about 3 s. A stall of 5.3 s was seen under three consecutive faults. |
| | A standby that f901cce left without its history can stall sessions until the fetch ends. |
| etcd | A restore goes undetected if both servers crash within 1 s of a switch. One with a bumped revision leaves about 3 s. |
| | A restore right after a move once left an account undecided. |
| | A diverged retired copy is deleted if the owner's retention has passed the divergence. |
| Storage | `log show` refuses a quarantined copy. A restore from one may include commits in doubt. |
| | More than one WAL segment of commits in flight can still hang on a full WAL device. |
| Tools | `log show` without `--from`, `snapshot create` and `verify` can lose a race with retention. |
| | `verify --snapshot` fails for a snapshot older than the retained history. `log show --to` may fail on later damage. |
| | A restore that is interrupted before it activates logins leaves them inactive. `retention_age` below `min_age` overrides it. |
| Sessions | A replay misses another session's use of a lock if nobody committed, or if a writing statement took the lock and left the row unchanged. |
| | A move may repeat `GET_LOCK` in `SET autocommit = 1, @a = GET_LOCK(…)`, or break the consecutive ids of `INSERT … SELECT`. |
| | A reset of both ends of a link lost named locks. A replay dropped a timed-out statement's locks. |
| SQL | `a DEFAULT (b + 1), b DEFAULT (1 + 2)` gives error 4029, unlike on f901cce. `TEMPTABLE` views, and views with a subquery on their own table, accept writes. |
| | Differential seeds 500759 (`BETWEEN` with text and decimal bounds) and 500201 (`FROM_UNIXTIME` near zero) differ. |
| | `LOCK TABLES … WRITE` succeeds under `READ ONLY`. Strict multi-row MyISAM inserts fail where MariaDB truncates. |
| | A window key whose alias shadows a column, `HAVING SUM(alias)` with `ROLLUP`, JSON under `CONVERT TO`, `sql_select_limit` for `SHOW`, a backslash in `sjis`, and `GROUP_CONCAT` of `BIT` differ. |
| | A server once crashed in `PlanCache::remove_oldest_variant`. 7c1df91 fixes a cause that was found by reading, and has no test. |
| Tests | The history checker accepts error 1213 for a transfer without a competitor. `session_registry_test` no longer checks that closing cancels, nor `test_credentials.py` that etcd's `gateway` user is read-only. |
| Locks | `SKIP LOCKED` skips every row of a table whose locks have escalated. |
| | The unreleased work (`ddf8d20`) keeps the order of a row's waiters across a move; that is not ported. |
