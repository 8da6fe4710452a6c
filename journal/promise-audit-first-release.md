# Audit of the first release's promises

The problem: `tests/faults` checks P1 to P5 with one workload, but the design and the manuals promise
more, above all about what a session keeps. A model that wrote none of the product listed the promises,
recorded client histories under faults, and checked them. The check is
`tests/integration/test_session_histories.py`, with its clients and checker in `tests/histories/`.

No run found a lost, repeated or uncommitted write. The audits found three stalls, an error during
partitions, wrong answers about named locks, and wrong answers through an index on an expression; all
are fixed. One write of an earlier check exceeded 2 s, for an unknown reason.
[The assumptions](assumptions-etcd-mysql.md)
about etcd and the protocol have their own entry.

## The check

Thirty-six clients of one account, connected to a gateway and to the three servers, record each operation.
They keep their connection after an error reply. A round has 21 move commands and then a scenario's
faults, most of which hit the owner just as a move starts. `log show --follow` runs throughout.

| Scenario | Faults |
|---|---|
| `process` | SIGTERM, kill, pause and immediate restart of the owner; kill of the destination; cancel; drain; a damaged change log at the owner |
| `storage` | A longer pause; empty disk; old disk; kill or pause of an etcd member; all of etcd; every server and etcd |
| `network` | The owner loses all packets, those it sends, or those it receives; the destination, one link or an etcd member is cut off. The gateway still reaches every server. |
| `handover` | Just after the switch, while sessions resume: kill or pause the gateway, the new owner or the former owner, for 2.5 s |
| `single_copy` | Those of `process` without SIGTERM and damage, with one copy |

The `process` scenario ends by planting 20 violations in its own record, one for each message of the
checker, and each must be reported. The bound on stalls and the progress during a fault both failed on
the real defect of finding 5. Three defects were also planted in the server:

| Planted defect | Result |
|---|---|
| A transaction that was sent ahead of the fence keeps its stamp when it changes | `handover` fails: a client stops making progress |
| The new owner ignores a gateway's pending sessions | `handover` fails: long reads end in error 1213 |
| The new owner ignores a gateway's ended sessions | At first the 11 tests of disconnects and locks passed; see [changed tests](#tests-that-changed). Six fail now. |

## Results

The check ran on `40a5364` (or `7db398b`, with the same `src/`), and again on `b2b3041`, after a fix of
`FIND_IN_SET`. Every run had a 2 s bound on stalls, 8 CPUs and data on tmpfs, while other jobs kept the
load average between 15 and 80 on 32 CPUs. These are all the runs on those sources, and none had a wrong
reply, row, log or error. Operations include the workload's own conflicts, and refused connections at a
killed server.

| Run | Operations | Of those, successful | Longest write: moves alone; faults |
|---|---|---|---|
| `40a5364`: all five scenarios at once, seed 1 | 83,217 | 70,158 | 0.22 s; 1.54 s |
| `handover`, seed 2 | 23,002 | 17,824 | 0.08 s; 1.15 s |
| All five at once, seed 11, two rounds | 162,929 | 141,253 | 0.41 s; 1.51 s |
| `process`, `network` and `handover`, seed 12, with saturated loops: 34 connections changed loops during the moves | 79,662 | 68,903 | 0.25 s; 1.46 s |
| `tests/faults`, seed 91: 16 faults, 473 moves | 305,292 | 279,940 | 0.14 s; 1.35 s after a single fault |
| `b2b3041`: all five at once, seed 13, two rounds | 158,079 | 141,252 | 0.41 s; 1.59 s |
| `tests/faults`, seed 92: 16 faults, 485 moves | 378,588 | 351,298 | 0.21 s; 1.34 s after a single fault |

**One failure elsewhere is open.** Under ThreadSanitizer, `log show --follow` once had not caught up at the
end of `process` ([sanitizers](fuzzing-and-sanitizers.md)). It did not occur in these runs. The command
exits on a corruption or I/O error instead of retrying, which is a possible cause but was not shown.

The histories hold few open transactions and little data, so one script, which is not kept, ran 480
connections with open transactions on 19,200 rows, flushing at 1 MiB. It compared each read and the
final table with a model: 76,346 statements and 121 moves gave no error and no difference.

Earlier runs, on a machine with a load average of 10 to 200:

| Commit | Runs | Operations | Result |
|---|---|---|---|
| `23ca0bd`, `9061a2f`, `04344bd` | Six of 2 to 4 rounds; 17 clients, process faults only | 160,713 | Clean; missed finding 4 |
| `8602d3f` | `process`, `storage`, `network` | 78,000 | Findings 5 and 6. One false report: an autocommit insert into a temporary table may be disconnected, as the manual says. |
| `8bd485a` | `storage`; `process`, 2 rounds | 71,000 | Clean |
| `1df2157` | `single_copy`, `network` | 37,000 | Findings 5 and 6 |
| `1670d24` | `process`, `storage`, `single_copy` | 77,000 | Clean |
| `e0f598d` | `process`, `network` twice; `tests/faults` | 48,000 and 268,000 | Finding 5; `tests/faults` was clean |
| `88b412d` | `process`, `storage`, `network` | 80,000 | Clean |
| `2ffc44f` | Four scenarios; `process` again with 1 and 2 rounds | 205,000 | Clean |
| `b060b41` | Four scenarios twice; `tests/faults` | 248,247 and 82,083 | No wrong answer. **One write of `single_copy` took 2.50 s, which failed the bound.** |
| `559e46f` | `handover`; `process` with saturated loops | 38,938 | Clean |

**The 2.50 s write is not explained.** It followed a cancelled move that had never fenced, at a load
average near 200. The owner's slow query log has no insert for that time, so the time passed outside the
statement: in the client process, a gateway or an event loop. No other run has reproduced it. A separate
run of `tests/faults` on that busy machine reported stalls of 2.12 and 2.13 s
([fault testing](fault-testing.md)).

## Promises

"Other tests" means that no history covers the promise: the named tests do, and this audit did not
review them.

| Promise | Source | Check |
|---|---|---|
| P1: an acknowledged commit survives, in data and log | Design | Each acknowledged token has one row and one log entry |
| P1: nothing uncommitted is in a log | Design | No row for a failed operation or without one; the log followed during the faults equals the final log |
| P2: no gaps, commit order, exact replay | Design | Positions; sequences against real time; logged inserts against the tables; `verify` |
| P3: one writer | Design | Races for unique keys and for values that only a lock protects |
| P3: a cutover or single failure stalls writes for at most 2 s | Design, operations | Each client's longest single insert. Clients of the failed server itself are exempt. |
| P4: reads see acknowledged writes, also at a former owner | Design, replication | Each snapshot holds the transfers acknowledged before it |
| P5: both logs or neither | Design | Both databases log the same sequences; balances sum to 0 in each snapshot |
| A move, a cancel and a drain cause no client error | README, moves | Only the workload's own conflicts are accepted |
| Nor does the loss of one or all etcd members | Operations | The same. Commits during the outage: `tests/faults`. |
| A planned restart causes no error at other servers and gateways | Operations | The same, during SIGTERM |
| An empty or old disk catches up before it answers | Replication | All checks, after each at the owner |
| A damaged change log is found and rebuilt while the account serves | Operations | `verify` fails and later passes; no client error; the final log is complete |
| A gateway follows a failover while the old owner stays cut off | Clients | The fault lasts until the gateway's client has committed |
| A move carries write sets, savepoints and snapshots | Transactions | Transfers with `ROLLBACK TO`; snapshots open for up to 0.5 s |
| A transaction that was sent ahead of the fence never continues from an outdated state | Moves | Idle transactions update, delete, roll back to a savepoint and read their own row, with pauses of up to 60 ms |
| A carried transaction stays open during a long read at the former owner | Clients | Reads of 1.5 s, above the 1 s resume timeout, and then a commit |
| It is rolled back after 1 s without its gateway, and the session then gets error 1213 | Clients, transactions | `handover`: no row after 1213, mutual exclusion, and no error at other servers. The 1 s itself: `test_gateway.py`. |
| A statement that is sent with its session's state runs once | Moves | One row for each token, also when the new owner is killed or paused |
| `LOAD DATA LOCAL` follows a move, and fails as an `INSERT` does | Clients | A file of one row, sent in two pieces |
| A connection keeps its session on another event loop | Architecture | All checks, with `TENANTDB_HISTORY_SATURATE` |
| `READ COMMITTED` has a snapshot per statement, and sees its own writes | Transactions | A second read in the transaction |
| A spilled transaction is atomic, and a move waits for it | Transactions | Updates of 5 MiB of rows; versions are 1, 2, 3 |
| A move carries named, table and gap locks | Clients | Mutual exclusion under each |
| An interrupted statement takes and releases each named lock once | Clients | Replies of a statement that does both |
| A move keeps variables, prepared statements, last insert id, warnings and temporary tables | Clients | Each reply against the client's model |
| The same for binary prepared statements and pending long data | Clients | A token sent in two pieces |
| A multi-statement command runs each statement once | Clients | The inserted value of a variable, and one row for each command |
| Error 1213 means rollback; a fault causes no other error | Clients | No row after it |
| A gateway disconnects only if a commit is in doubt | Clients | The statement in flight at each disconnect |
| A failover keeps variables and prepared statements, and reports lost locks | Clients | Clients continue on the same connection, under the checks above |
| No reply depends on a commit that is then lost | Transactions | Each error 1062 has a committed row |
| DDL is atomic, and a move only delays it | SQL | Index builds beside inserts; each acknowledged statement is logged once, and no failed one; `verify` |
| `log show --follow` continues across moves and failovers | Command line | Equal to the final log |
| A snapshot under load, restored to a sequence, gives that state | Operations | Equal to the log's prefix, at a random sequence |
| Updates have right before images; unmoved neighbours see no error in a move | Design | `tests/faults`, run beside this check |
| Commits survive power loss; torn writes; recovery under a second crash | Storage | **Not in these histories:** SIGKILL keeps the page cache. Other tests: the simulator, and [runs on machines](fault-testing.md). |
| A damaged data file quarantines one copy; a hung or full disk; retention; one sync per group | Storage, operations | Other tests: unit tests, the simulator, `test_history.py`, `test_load.py` |
| Move budgets, default limits, limits that move with the account, `rebalance`, `account recover` | Moves, operations | Other tests: `test_disk_budget.py`, `test_fleet.py`, `test_placement.py` |
| Isolation of accounts, credentials, no password in a log | Design, operations | Other tests: `test_tenant_isolation.py`, `test_server_process.py` |
| Certificate roles, revocation, etcd's access control, and resume tokens | Deployment, operations | The code was read. Other tests: `test_credentials.py`, `rpc_test.cpp`, `resume_token_test.cpp` |
| The destination checks each snapshot file as it arrives | Moves | The code was read. Other tests: `replication_test.cpp` |
| Limits on transaction memory, large commits and a file's size; a first login waits 5 s for etcd | Transactions, storage, clients | Other tests: `isolation_test.cpp`, `commit_test.cpp`, `test_load_data.py`, `test_etcd_outage.py` |
| SQL agrees with MariaDB or gets error 1235; dumps import | SQL | Other tests: `tests/differential`, `test_dumps.py` |
| Deletes, foreign keys and lock escalation during faults; clock drift | Transactions, replication | Not checked here |
| Targets T1 to T10 | Design | Measured in [Performance](../docs/performance.md); not audited |

A write that waits for a lock is not bound by 2 s: a lock of a client whose own server or gateway is
paused or cut off can last until the fault ends. The longest operation in the latest runs took 5.25 s,
in the scenario that stops every server.

## The review of `a973d56` to `40a5364`

The changes to transactions, sessions, replication, the engine and the network were read, and part of
those to SQL; the collation tables and most functions were not. That gave findings 7 and 8. The new query
plans (joined groups of derived tables, removed outer joins, skipped duplicates) agreed with MariaDB on 241
queries aimed at their preconditions. Two properties are by design, but worth knowing:

- A snapshot file that is damaged between its check and the end of the copy is installed; a later read
  or `verify` finds the damage. Before, all files were checked at the end.
- A snapshot waits up to 30 s for a compaction backlog, also when it replaces a lost standby. That
  lengthens the time with one copy.

## Did the slower DDL client hide a fault?

No. Its pause had been raised from 50 to 300 ms after three runs of four rounds were stopped at 170 s.
At 50 ms, that test passed four rounds in 145 s at `8602d3f`. Six rounds at `1df2157` gave:

| Round | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Largest copy, MiB | 0 | 16 | 99 | 294 | 634 | 1,053 |
| Its move, s | 0.06 | 0.19 | 0.50 | 1.12 | 1.72 | 2.93 |
| Longest write pause, ms | 9 | 11 | 10 | 30 | 5 | 20 |
| Longest operation during the moves, s | 0.54 | 0.51 | 0.49 | 0.59 | 0.73 | 0.65 |

Each index build logs the whole index, so the history grows quadratically, and a move copies it. Moves
stay linear in its size, and no client or DDL statement starves. The six-round run failed its four
comparisons with the log, because the 1 GiB retention had removed the start: `oldest_position` was
20,066, the remaining positions had no gap, and `verify` matched. The pause is 50 ms again.

The cost is real for operators: 4.5 MB of data had 1.2 GB of history, and repeated index builds shorten
the time that `restore` can reach.

## Tests that changed

Each change to an existing test since the first audit was read against its parent. Those not listed are
renamings, moves or additions.

| Commit | Change | Verdict |
|---|---|---|
| `ec1dc8d` | `tests/faults` no longer accepts any error, stalls of one client, or a run whose moves all fail | Stricter. A seed picks other targets than before. |
| `5e702e9` | The sync count ignores the write of `directory_revision` | Sound: it exempts one sync of each of two paths, so a sync per commit still fails |
| `812e85b` | The soak compares minima, not medians | Weaker: growth that began in the last third passed. `b3a3fa6` compares the last ninth, and tests that case. Rising peaks still pass. |
| `812e85b`, `c48a8c6` | The soak has a 2 MiB row cache, and its allocator returns pages after 2 s | Sound for finding leaks, but the figures are not those of the default settings |
| `3349229` | The soak uses the server's own allocator policy, and idles 30 s instead of 6 s before a sample | Same limits, and closer to the product. A run of the same length has fewer rounds and samples. |
| `5466626` | `tests/faults` no longer excuses an increment for 5 s after a kill | Stricter |
| `5466626` | The test of a disconnect after a move waits 2 s for a lock, and the resume timeout fell to 1 s | Weaker: it passed by that timeout alone. `67d1e82` asserts that none occurs. |
| `9a37443` | After seed 329 failed, the simulator's final check also waits until each copy has the directory's epoch | Sound: one more condition, within the same timeout, and the same checks afterwards |
| `4ec199e` | After a soak stopped at more than 44 writes of unknown outcome, its background load is checked after each fault, not each round | Every write is still checked, and each account must now move in each fault. That load pauses between faults, so it is lighter. |
| `c53b587` | ThreadSanitizer ignores races in `ASN1_STRING_cmp` | Weaker by that one OpenSSL function |
| `ae37a38` | Pausing a process waits until its threads have stopped | Sound: the pause is no shorter |
| `953bbc3`, `7340eae` | The test of ASCII weights skips tailored collations, and lets a character weigh as a space | Weaker on the weights. A new test compares keys with comparisons in every collation. |
| `03409be` | The character set that must be refused is `sjis`, since `cp1251` works | Sound |

## Findings

### 1. A lock granted at the fence had no session (fixed in `3dc7539`)

Servers logged `rolling back transactions that no session resumed` with counts up to 73 for 17
clients, beside `GET_LOCK` and `LOCK TABLES` statements that took 5 s. An interrupted lock request
dropped its session transaction, although the move had carried it, sometimes with the lock. Each
later move carried it again and restarted its timeout. The session now keeps and resumes it.

| Six clients, 100 moves, one run each | Longest lock and unlock, before | After |
|---|---|---|
| `GET_LOCK` | 14.96 s | 0.05 s |
| `LOCK TABLES` | 13.68 s | 0.04 s |

### 2. A disconnect just after a move left its locks for 5 s (fixed in `23e8531`)

An idle session follows its account after 100 to 200 ms. If the client disconnected first, nothing
ended the carried transaction. The next request for its row, table or named lock waited 4.99 to
5.00 s; it now waits at most 0.01 s, because the gateway resumes the session before it closes it.

The timeout still applies if the client disconnects before its gateway learns of the switch, or if the
gateway dies then. Each further move restarted it, until `b800ca0`. Since `5466626` it is 1 s, and
the gateway reports ended sessions instead of resuming them.

The eight regression cases for both findings in `test_sessions.py` fail without the fixes.

### 3. An interrupted statement acquires a named lock twice (fixed)

| Step | Session | Statement |
|---|---|---|
| 1 | A | `DO GET_LOCK('b', 0)` |
| 2 | B | `SELECT GET_LOCK('a', 100), GET_LOCK('b', 100)`, which waits |
| 3 | | The account moves. |
| 4 | A | `DO RELEASE_LOCK('b')` |
| 5 | B | `DO RELEASE_LOCK('a'), RELEASE_LOCK('b')` |
| 6 | A | `SELECT IS_FREE_LOCK('a')` returns 0; expected 1 |

The result was the same without the two earlier fixes. The export held the named locks' counts as they
were, not as of the statement's start, and the statement then ran again. Finding 4 has the fix.

Until `50b05c5`, a release ran twice. If `SELECT RELEASE_LOCK('a'), GET_LOCK('b', 100)` waited
during a move, it returned NULL instead of 1 for `a`.

### 4. A fix of finding 3 disconnected `SELECT GET_LOCK` (`4244926`; fixed)

That commit exported the counts as of the statement's start. A statement that had acquired a named lock
then checked the fence at its end, after it had sent its row, and so could not run again. `SELECT GET_LOCK('a', 9), SLEEP(1.5)` with a move during the sleep gets
error 2013 at `04344bd`, and succeeds at `9061a2f`. Twelve clients that repeated a plain
`SELECT GET_LOCK` and `SELECT RELEASE_LOCK` had one disconnect in 253 moves.

The fix was reverted, and applied again with such a statement's rows held back until it ends, as those
of locking reads are. Twelve such clients then ran 16,562 cycles through 300 moves without an error.

### 5. A gateway waited for a replaced owner for the whole partition (fixed in `88b412d`)

A gateway left a former owner to finish as long as it answered a ping, for the sake of long reads after
a move. An owner cut off from its standby and etcd answers too, while its commits wait without end. The
standby had taken over after 0.9 s, and the gateway knew it. `tests/faults` missed this because its
clients connect to servers, which the partition also separates from the owner.

| The gateway's longest write, in a partition | Before | After |
|---|---|---|
| Of 2.5 s, nine times before and three after | 2.55 to 2.99 s | 1.31 to 1.51 s |
| That lasts until the write ends | Over 60 s | The same as above |

### 6. An owner without a lease answered with error 1030 (fixed in `b800ca0`)

Reads at a cut-off owner failed after 1 s, about ten times in each `network` run, where the manual says
that they run again or get error 1213. The stricter `tests/faults` found it at the same time.

### 7. An index on an expression changed a query's answer (fixed in `dc4295f`)

A condition that repeated an indexed expression read the stored value, which was computed under the
writer's settings. With `KEY ((DATE(ts)))` and a row at 23:00 UTC on January 3, a session at `+05:00` found
nothing for `DATE(ts) = '2024-01-04'`, and a `DELETE` of January 3 removed the row. `MONTHNAME` did the same
under `lc_time_names`. Only functions that no setting affects now use the index.

### 8. A statement could run after its gateway was gone (fixed in `67d1e82`)

If the stream ended while a statement was queued behind its session's resume request, nothing would
cancel that statement, and it kept the session's locks until it ended. This was read, not reproduced,
and the fix has no test of its own.
