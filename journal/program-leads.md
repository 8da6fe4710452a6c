# Leads in stored programs, SQL and guards

The verdicts on the suspected bugs of `c7f2cd31` and later checks. "Run" means the same statements on MariaDB 10.11 and on a real server.

| Lead | Tried | Verdict |
|---|---|---|
| `SELECT 1/0 INTO v` gives NULL in a strict procedure | Run | [Fixed](bugs/select_into_ignores_strict_mode.md) |
| `ROW_COUNT()` after a nested `CALL` | Run | [Fixed](bugs/row_count_after_nested_call.md) |
| `TYPE OF` ignores a temporary table, and has no privilege check | Run, and with a restricted login | [Fixed](bugs/type_of_ignores_privileges_and_temporary_tables.md); the former is refused |
| `FIND_IN_SET` of a `SET` variable, and `LAG(x, NULL)` | Run | [Fixed](bugs/set_variable_and_null_distance.md) |
| `SET STATEMENT last_insert_id` persists | Run, also prepared | [Fixed](bugs/set_statement_keeps_last_insert_id.md) |
| `EXECUTE`, `EVENT` or a routine privilege allows `SHOW CREATE TABLE` | Restricted logins | [Fixed](bugs/routine_privilege_shows_tables.md) |
| Runs of events exceed `--connections` | 8 runs under a limit of 8 | [Fixed](bugs/event_runs_count_as_connections.md) |
| The gateway's `SET` cache confuses logins from before ids existed | Read | The key now has the login's name. No test creates two such logins. |
| `tenantdb_run_triggers = 0` stays in a restricted caller's session | Read `saved_variables.cpp` | Fixed earlier: every program's exit restores it |
| An import from a source with `default_week_format = 3` | Imported | It is a blocker, and no account is created (`test_week_format_of_the_source_is_a_blocker`) |
| An import copies an `sql_mode` that the greeting cannot announce | Read its test | Fixed earlier: `test_default_that_the_greeting_cannot_announce_is_a_blocker` |
| `(SELECT f())` runs once | Run | Not reproduced: both servers run it for each row. With a `FROM` clause, MariaDB runs it once and tenantdb for each row. SQL leaves that open, and the manual lists it. |
| Error 1048 for a NULL `ENUM` whose trigger reads a generated column of it | Run with one and two rows | Not reproduced: both servers give the error |
| A trigger's write to a MyISAM table is undone with its statement | Run | As promised: a failed statement is undone in every engine |
| A one-time event's open transaction is rolled back | Read | Kept, and now in the manual. Nothing was committed, and MariaDB rolls back that of a recurring event too. |
| A grouped `MAX` drops `ZEROFILL` | Run | Confirmed, and kept. The number is the same, and MariaDB itself pads it only with `GROUP BY`. |
| `YEARWEEK('0000-01-01', 7)` is −48 | Run | Kept: MariaDB's 4294967248 is an underflow |
| A multi-table `DELETE` lacks error 1093 | Run | tenantdb runs a statement that MariaDB refuses |
| `INSERT` into a join view gets 1471 | Run | A missing feature, with an error |
| `ALTER EVENT` with `STARTS` after the old `ENDS` gets 1589 | Run | An error that leaves the event unchanged. MariaDB stores a schedule without any time. |
| `Statement.setQueryTimeout` fails a `CALL` | Not run | The documented error 1235 |
| `ROW_COUNT()` was 0 instead of −1 after an event's recovery | Not reproduced; no new attempt beyond `tests/unit/mysql_failover` | Unsettled |
| Moves starve an event's `ALTER TABLE`; a slow `STRAIGHT_JOIN`; a session missing from the process list; error 1037 for a writing `IN` or a recursive `UNION` | Not run | They cost time or give an error, and change no data |

## Generated writes with audit triggers

`python3 -m differential --audited`, with `known_differences.py` unchanged:

| Seeds | Code | Statements | Differences |
|---|---|---|---|
| 5700000 to 5700059 | `6337062d` | 33,964 | 0 |
| 5720000 to 5720199 | The fixes of `3464c163`, before its rebase | 112,981 | 1 |
| 5730000 to 5730189 | Nearly `765db83a` | 107,812 | 1, [since fixed](bugs/null_after_omitted_timestamp_is_refused.md) |
| 5740000 to 5740120 | `df3ae2fb`, before its rebase | About 68,000. MariaDB's "Directory not empty" in a later seed ended the run before its summary. | 0 |
| 5740121 to 5740190 | The same | 39,599 | 0 |
| 5710000 to 5710039, `--scenario programs` without audit | The fixes of `3464c163` | 18,440 | 0 |

The difference in seed 5720140 is older than those fixes and involves no trigger. MariaDB compares a `DECIMAL` column with a string in an `IN` list as doubles,
so `123456789012345679.12345678` matches `'123456789012345678.12345678'`, which its own `=` denies. tenantdb compares exactly. Following MariaDB would
update and delete other rows than the named ones, so the result stays. The manual and `test_mariadb_defects.py` have it.

## Histories of concurrent calls

`tests/integration/test_call_histories.py` has three clients for each of six ways to draw the next number of a counter: a function, a trigger,
a loop of commits, a locking read, `SERIALIZABLE`, and a subquery (InnoDB) or an InnoDB row as a mutex (MyISAM). Its checker requires each number once, replies that equal
the stored rows, the order of real time, and only the errors that a failover or the workload allows.

| Code | Engine | Faults | Calls | Result |
|---|---|---|---|---|
| Release 0.4.0 | InnoDB | 7 moves | 3,288 | Lost updates in four workloads, such as 307 distinct numbers in 720 rows |
| Release 0.4.0 | MyISAM | 7 moves | 2,901 | Lost updates in three workloads, such as 308 in 749 |
| `765db83a`, before its rebase | InnoDB | 56 moves, 16 failovers | 38,530 | No violation. 2,679 calls got an error 1213 that the checker allows; the subquery's shared locks deadlock by design. |
| The same | MyISAM | 56 moves, 16 failovers | 36,316 | No violation and no error |

The release's runs had no mutex workload yet. That one showed [the stale MyISAM read](bugs/procedure_reads_stale_myisam_counter.md) while its fix was incomplete: 186 distinct numbers in 458 rows.

## Later leads

| Lead | Tried | Verdict |
|---|---|---|
| `EXPLAIN` of a view needs no `SHOW VIEW` | Restricted logins | [Fixed](bugs/explain_reveals_tables_of_view.md) |
| Due events delay a client at `--commit-rate 1` | 40 events | [Fixed](bugs/event_starts_delay_commits_at_low_rate.md) |
| `FOUND_ROWS()` after the replay of a MyISAM read | A failover after a `DELETE` | [Fixed](bugs/move_aborts_query_whose_function_reads_myisam.md) |
| `SELECT DISTINCT … INTO` evaluates all items first | Run | [Open](bugs/select_into_depends_on_mariadbs_plan.md) |
