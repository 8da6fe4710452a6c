# Audit of the promises

The problem: `tests/faults` checks P1 to P5 with one workload, but the manuals promise more, above
all about what a session keeps. This audit lists the promises, reviews that checker, and adds a
second history check with another workload, `tests/integration/test_session_histories.py`.

It found no lost, repeated or uncommitted write. It found two stalls, which are fixed, and wrong
answers about named locks in a statement that a move interrupts (findings 3 and 4).

## The second check

Seventeen clients of one account, connected to a gateway and to the servers, record each operation.
They keep their connection after an error reply. A round has 21 move commands and then five faults:
SIGTERM of the owner; and, as a move starts, a kill, a pause and an immediate restart of the owner,
and a kill of the destination. `log show --follow` runs throughout. There are two copies and one etcd
member. Each run ends by planting 13 violations in its own record, and each must be reported.

| Commit | Runs × rounds | Operations in each run | Violations |
|---|---|---|---|
| `c0291e9` | 1 × 1, with 30 moves and no SIGTERM | Not recorded | 0 |
| `c0291e9` | 3 × 4 | Stopped at 170 s, before the check | Unknown; the logs showed finding 1 |
| `23ca0bd` | 2 × 4 | 35,910 and 35,821 | 0 |
| `9061a2f` | 2 × 3 | 26,062 and 25,486 | 0 |
| `04344bd` | 2 × 2 | 18,809 and 18,625 | 0; it missed finding 4 |

The stopped runs were slow because the DDL client's index builds wrote about 500 MiB of change log,
which the moves copied. That client now pauses for 300 ms instead of 50 ms.

## Promises

| Promise | Source | How this audit checked it |
|---|---|---|
| P1: an acknowledged commit survives, in data and log | Architecture | Each acknowledged token has exactly one row and one log entry. Process kills only, no power loss. |
| P1: nothing uncommitted is in a log | Architecture | No row for a failed operation; the log followed during the faults equals the final log |
| P2: no gaps; replay reproduces the data | Architecture, storage | Positions; logged inserts against the tables; `verify`. Real-time order: not checked. |
| P3: one writer | Architecture | Races for unique keys and for values that only a lock protects |
| P3: a stall of at most 2 s | Architecture | Not asserted. Slow-query logs and separate reproductions: findings 1 and 2. |
| P4: reads see acknowledged writes | Architecture, transactions | Each snapshot holds at least the transfers acknowledged before it |
| P5: both logs or neither | Architecture | Both databases log the same sequences; the balances sum to 0 in each snapshot |
| A move causes no client error | Moves | Outside faults, only the workload's own conflicts are accepted; finding 4 |
| A planned restart causes no error at other servers and gateways | Operations | The same, during SIGTERM |
| A move carries write sets, savepoints and snapshots | Transactions | Transfers with `ROLLBACK TO`; snapshots open for up to 0.5 s |
| A move carries named, table and gap locks | Clients, transactions | Mutual exclusion under each; findings 1, 3 and 4 |
| A move keeps variables, prepared statements, last insert id and temporary tables | Clients | Each reply against the client's model. SQL `PREPARE` only. |
| A multi-statement command runs each statement once | Clients | The inserted value of a variable, and one row for each command |
| Error 1213 means rollback; an unknown outcome is a disconnect | Clients | Only a disconnect during a commit may leave an unacknowledged row |
| A failover keeps variables and prepared statements, and reports lost locks | Clients | Clients continue on the same connection, under the checks above |
| No reply depends on a commit that is then lost | Transactions | Each error 1062 has a committed row |
| `log show --follow` continues across moves and failovers | Command line | Equal to the final log |
| DDL under load, moves and faults | Transactions | Index builds beside inserts; `verify` |
| Pending long data, warnings, binary prepared statements | Clients | Not checked |
| Spilled transactions, `READ COMMITTED`, lock escalation | Transactions | Not checked |
| Partitions, etcd failures, old or empty disks, one copy, failover times | Replication | Not checked; `tests/faults` covers them |
| Torn writes, corruption, disk space, retention, one sync per group | Storage | Not checked |
| Drain, cancel, move budgets, backup, restore, account limits, credentials | Moves, operations | Not checked |

## What `tests/faults` can miss

- It accepts any error at any time and then reconnects. So it misses errors caused by a move, and
  whatever a session does after an error.
- Its stall is the gap between any two acknowledged writes of an account. A client that waits for a
  leaked lock is hidden by the others, and `make test` sets no `--max-stall`. The second check does
  not bound stalls either; `test_sessions.py` covers the two that were found.
- It reads the change logs only at the end, so it misses a record that was shown and then discarded.
- Its workload has no delete, DDL, savepoint, auto-increment or session state.
- A round passes even if every move fails.
- SIGKILL keeps the page cache, so a missing sync passes. Only the simulator, or a run on machines
  that lose power, can show one. The second check has the same limit.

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

By the code, the timeout still applies if the client disconnects before its gateway learns of the
switch, or if the gateway dies then, and each further move restarts it. Neither was measured.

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

Still open: a release runs twice. If `SELECT RELEASE_LOCK('a'), GET_LOCK('b', 100)` waits during a
move, it returns NULL instead of 1 for `a`.

### 4. A fix of finding 3 disconnected `SELECT GET_LOCK` (`4244926`; fixed)

That commit exported the counts as of the statement's start. A statement that had acquired a named lock
then checked the fence at its end, after it had sent its row, and so could not run again. `SELECT GET_LOCK('a', 9), SLEEP(1.5)` with a move during the sleep gets
error 2013 at `04344bd`, and succeeds at `9061a2f`. Twelve clients that repeated a plain
`SELECT GET_LOCK` and `SELECT RELEASE_LOCK` had one disconnect in 253 moves.

The fix was reverted, and applied again with such a statement's rows held back until it ends, as those
of locking reads are. Twelve such clients then ran 16,562 cycles through 300 moves without an error.
