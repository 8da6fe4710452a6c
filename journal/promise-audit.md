# Audit of the promises

This entry has two audits: [of the changes since `f901cce`](#changes-since-f901cce), and
[of those before](#changes-from-24c602a-to-f901cce), whose promises the same runs check again.

## Changes since `f901cce`

The problem: stored programs, backups, undrop, the import, restored locks and temporary tables, streamed
transactions and forwarded statements were each tested only by their author. A model that wrote none of them
repeated the check, and their authors made the fixes.

It found acknowledged writes that `undrop` lost, event runs that a move abandoned, and two errors that the
manual does not allow. Three are fixed. **Finding 13 is open:** it closes a connection, and loses no data.
All three runs with `--stage-all` failed (findings 13 and 14), and so did the soak's limit on descriptors (15).

### New promises

| Promise | Source | Check |
|---|---|---|
| A call takes effect once however often it commits, as does a statement whose function or trigger writes | Stored programs | Every history and fault run; script *calls* |
| A call continues with its variables, cursors and handlers. It gets 1213 only if it has committed nothing. | Stored programs | The same. Finding 13. |
| Each scheduled time of an event runs once, and a new owner continues an unfinished run | Stored programs | The histories' one-time events; script *events*. Finding 11. |
| Programs are restored with their database, and replay never runs them | Stored programs | The histories' log and restore checks; one restore in place and one as a new account |
| A backup restores to every time from its first run to its last | Backups | Scripts *backups* and *streaming* |
| `undrop` returns every acknowledged commit | Backups | Script *undrop*. Finding 10. |
| Named locks, table locks and temporary tables are restored, or the client gets 1213 | Clients | The histories; script *sessions* |
| A session survives a broken path to its owner | Clients | The network faults, which do not distinguish this from a replay |
| A statement that the source forwards takes effect once, and an expired transaction is replayed | Moves, clients | All moves under faults. Finding 12. |
| A streamed transaction is atomic, and its savepoints work | Transactions | `bulk`; script *streaming*; `--stage-all`. Finding 14. |
| A failover takes at most 2 s, also with the adaptive heartbeat timeout | Replication | The bound of the runs with two copies |
| An import has every acknowledged write, or stops with the reason | Import | Script *import* |
| The import's other kills, seal, logins and cancellation; `restore --all`, `--keep` and damaged backups; the programs' privileges and limits; events of closed, suspended or long-stopped accounts; the order of lock waiters | Various | **Not checked here**; only by their authors' tests |

### The checkers can fail

Procedures, functions and triggers are in the load of both tests. Events are only in that of the histories.
Temporary copies of the programs skipped or repeated their writes for chosen tokens:

| Test | Planted | Reported |
|---|---|---|
| Histories | A skipped and a repeated write, each in a procedure, a call within a transaction, a function, a trigger and an event | All ten |
| `tests/faults` | A function that increments twice; a procedure that rolls back; a trigger that omits its row | P3; P1; P5 |

### Recorded runs

These are all completed runs. They used virtual machines of 6 CPUs, one run at a time, with data on tmpfs.
`df46b69` has the last change of the sources that was checked.

| Sources | Runs and seeds | Successful operations | Result |
|---|---|---|---|
| `9db240d` | Histories: the six older scenarios, 3101; `failover`, 3102; `combined`, 3101-3104 | 353,984 | Clean |
| `9db240d` | `tests/faults`, 3101 | 381,916 writes | Clean |
| `9db240d` | The same with `--stage-all` and four servers, 3102 | Not checked | **Timeout**: finding 14 |
| `c461d84` | Histories: all seven scenarios, 3201; `combined`, 3202 | 217,683 | Clean |
| `c461d84` | `tests/faults`, 3201; four servers, 3202 | 616,736 writes | Clean |
| `c461d84` | One copy, 3203 | 345,389 writes | **One violation**: finding 12 |
| `df46b69` | Histories: all seven scenarios, 3301; `combined`, 3302 | 270,684 | Clean. Longest write: 0.21 s in a move, 0.91 s in a single fault. |
| `df46b69` | `tests/faults`, 3301; four servers, 3302; one copy, 3203; one copy and only partitions, 3303 | 1,466,532 writes | Clean |
| `df46b69` | `--stage-all --rounds 16 --faults 1 --accounts 4`, 3304 | 28,712 writes | **One violation**, in the first round: finding 13 |
| `df46b69` | The same, 3305 | 232,871 writes | **One violation**, in the eleventh round: finding 13 |

**Power loss** hit all three servers and their etcd members at once, on separate machines. For a buffered
WAL, a preloaded library removed `O_DIRECT`.

| Sources, seed | Losses: buffered; default | Acknowledged writes | Moves | Violations |
|---|---|---|---|---|
| `a1c44a6`, 3100 | 1; 0 | 30,281 | 97 | 0 |
| `df46b69`, 3300 | 3, one of them with every commit staged; 1 | 132,838 | 199 | 0 |

**The 30-minute soak** ran once, on `480bad5` and on disk, and **failed one growth limit** (finding 15). Its 32
rounds had 128 faults, 3,068 moves, 924,952 acknowledged writes and 1,031,435 background commits. No history had a
violation, and the longest stall was 0.92 s. Memory, disk and all peaks stayed within their limits.

### Scripts

They are not kept. Most run for 30 to 60 s through a gateway, with a move, kill, restart or pause about every 2 s.

| Script | What it compares | Result before `df46b69` |
|---|---|---|
| *calls* | The replies and rows of ten procedures (temporary tables, locks, DDL, handlers, cursors, savepoints, writing conditions, large results) with a run without faults | 72,933 calls, no difference. With one copy, four got 2013 at a restart. One of them had lost its named lock, as documented; the others' logs were not kept. |
| *events* | The rows of the same procedures, which ten events call 25 times a second, with the schedule | Finding 11. After its fix, all 2,700 runs were exact. |
| *backups* | Restores to 41 recorded times, most of them around stalls, with the writes that were sent and acknowledged by then. Backups run throughout. | 463 backups, 164 restores, all exact |
| *undrop* | The rows after a drop during a move, kill or pause with the acknowledged ones | Finding 10. After its fix, 153 cycles lost nothing. |
| *sessions* | Temporary rows and lock counts with a model, through savepoints; counters that only a named lock or a table lock guards | 216,560 steps, no difference. Error 1213 came 14 times after a gateway's pause, and 9 times in other faults. |
| *streaming* | Transactions of tens of MB over two databases with a model, through savepoints and failing statements; then `verify` and four restores | 227 commits and 207 rollbacks to a savepoint, no difference; two errors 1213. Two more runs filled their shared disk and did not finish. |
| *import* | Both sides' rows and counters, after a restart of the destination | Equal with cascades and a trigger. Continuous XA transactions, or savepoint rollbacks that reach the binlog, stop the import after eight rounds with the reason. |

All seven were repeated on `df46b69` and found no difference: 7,649 calls, 540 event runs, 41 restores,
42 undrops, 41,280 session steps, 64 large commits and the same imports.

### New findings

| | Defect | Resolution |
|---|---|---|
| 10 | A paused owner was replaced, and the account dropped. On resuming, it committed its undecided records to retain its copy, and so **acknowledged writes that no other copy had**. `undrop` lacked them in 2 of 12 directed runs. | `22391ee`. 48 of 48 such runs pass. |
| 11 | Any change of owner **abandoned an event's run** whose last commit had returned rows, used `SET STATEMENT`, or run a function that sets a system variable. The log said `error_code=0`. | `480bad5`. The manual lists the remaining cases. |
| 12 | A reader got error 1213 when its server was partitioned during a move. The resumed session came without the gateway's journal. | `9ab8b0e`, made after other seeds had shown it. Seed 3203 passes, but a seed does not fix the timing. |
| 13 | **Partly verified fix.** A `CALL` gets error 2013 because the gateway has no journal to replay its transaction. In seed 3304, a move had interrupted the transaction, and the new owner failed. Seed 3305 had no move: the client's own server was the owner, and was paused and replaced. | `a7005ea`, after this audit; see below |
| 14 | **Open.** With `--stage-all` on tmpfs, each commit is a file, and accounts reached 100,000 of them. One history fetch took 88 s, and the fifth fault's recovery exceeded 180 s. | The timeout was left as it is. By default only transactions of 4 MiB, or spilled ones, get a file. |
| 15 | **Open.** The soak reported that the idle minimum of `s1`'s descriptors grew from 65 to 76, with a limit of 8. Its samples vary between 65 and 87, and had reached 86 after five minutes; those of `s0` vary alike. That suggests noise rather than a leak, but the descriptors were not identified. | The limit was left as it is, and the run was not repeated. |

The cause of finding 13's first case: `CallRunner::encode_checkpoint` marked the transaction as ended before a former
owner refused its commit, so the request did not count as replayable. `a7005ea` fixes that, with a test that failed
before. Seed 3304 then passed three rounds. **The case of seed 3305 is unverified:** on a machine with three runnable
threads for each CPU, one run was cut off, and the next failed in its first round because neither of one account's two
moves changed its owner. A third, on an idle machine, was cut off after 370 s without a verdict.

### Tests that changed since `f901cce`

Every removed or changed line of an existing file under `tests/` was read, up to `df46b69`. No file was deleted.
Those not listed follow a renamed interface, move a helper or add cases.

| Change | Verdict |
|---|---|
| `histories/checker.py` narrows the exemptions for 2013 and 1045 | Stricter |
| Both checkers allow 2013 for a `CALL` that may have lost two owners | **A new exemption, justified** by the manual; older operations gain nothing. It covers the whole fault, and no test removes its conditions. It did not hide finding 13. |
| `faults/checker.py` takes a counter's value from the log if a program's reply was lost | As strict: the value must still continue the sequence. Half of the increments are now programs, so a run has fewer client-driven transactions. |
| `test_staged_transactions.py` kills at the first and at the last batch | Stricter. The first kill now precedes `COMMIT`; the second replaces the old case. |
| `test_broken_links.py` relays a transaction that cannot be replayed; `test_credentials.py` expects etcd to refuse gateways; `test_in_place_restore.py`; the differential test compares later results and dumped programs | Stricter |
| `test_sessions.py` and `test_session_recovery.py` force the loss of locks by a large temporary table or a paused gateway | As strict, for behaviour that changed on purpose. New cases cover the restoration. |
| The soak keeps dropped accounts for 10 s | **Changed after a failing run, justified:** they stay for a week by design. The limits are the same. |
| The differential test ignores the affected rows of a `CALL` | No loss for older statements; a documented difference. The new generator also avoids `DIV`, whose error number differs. |
| `run-sanitized` omits `test_programs_obey_the_accounts_limits` under AddressSanitizer | **Narrower, justified** by stack use. Its memory and time limits are omitted with it. |
| `FenceTimerTest`, `LargeCommitPacerTest`, the expectations of the new `WriteThrottleTest` cases | As strict, for policies that changed on purpose |
| `StagingTest` waits for the refused export instead of asserting it at once | As strict: it fails if none comes, and now also checks the state before |
| The simulator's unspilled staging cases flush at 32 KiB; its tests run in five processes | As strict: six spilled cases keep 256 KiB, and the filters cover every test |
| `test_loop_affinity.py`; other unsupported statements in `test_schema_changes.py` | As strict, by other means |

## Changes from `24c602a` to `f901cce`

The problem: after `24c602a`, the cutover, failover, read safety, the directory, large commits, history
transfer and session recovery were all rewritten, and each was tested alone. A model that wrote none of
them reviewed the changed tests, recorded client histories under overlapping faults, and checked them.
It then fixed findings 1 to 3 itself. [The first release's audit](promise-audit-first-release.md)
describes the recorder and lists the earlier promises, which the same runs check again.

No recorded history had a lost, repeated or uncommitted write. Directed scripts and the simulator found
a loss of change logs, the quarantine of an intact copy and a stale read. The last two are fixed, and
`status` now warns before the first. One stall lasted 4 s.

### The check

The new scenario `combined` of `tests/integration/test_session_histories.py` has four servers, a gateway
and one etcd member. It adds clients with spilled transactions, cursors, slowly read results, DDL,
logins, a connection for each write, and autocommit reads at every server. Each of its faults starts a
move and waits for a trigger: the start, the catch-up, the switch, the history fetch, or a transaction
being staged. Up to five actions follow, 0 to 400 ms apart:

| Target | Actions |
|---|---|
| Source, destination, old standby | Kill, restart or pause up to three; or erase one disk |
| etcd | Pause, kill, or erase it and later run `directory rebuild` |
| Other | Pause the gateway; start another move |

A run has eight such faults, each followed by `verify` of both copies. From `204ded0` on, a snapshot taken
during the fault is verified too. A seed fixes the actions, but not their timing.

The checker can fail: the `process` scenario plants 24 violations in its own record, and findings 5 to 7
are its reports on real defects. The regression tests of findings 1 to 3 fail without their fixes.

### Promises

| Promise | Source | Check |
|---|---|---|
| P1 to P5 | Design | All scenarios, `tests/faults`, and power losses on separate machines |
| A single failure or a cutover stalls a write for at most 2 s | Design | Every run has that bound, except during combined faults |
| Each statement takes effect once, and gets its real reply | Clients | One row for each token; DDL steps that fail if repeated; the script below |
| Open transactions continue, or get 1213 for a listed reason, also after a second failure | Clients | `failover`, `combined`: checksums, random values, increments |
| A partly sent result and a cursor continue from their snapshot | Clients | `streamed_result`, `cursor`. Finding 5. |
| A client learns of each lost transaction, lock and temporary table | Clients | Mutual exclusion; no row after 1213; temporary rows |
| No `AUTO_INCREMENT` value is issued twice | Changelog | All ids that clients saw, those of rollbacks included |
| A replaced owner gives no stale read | Replication | `latest_read`; `test_stale_reads.py`. Finding 3. |
| A move carries transactions of any size and rolls none back | Moves | `bulk`, with savepoints; no error outside a fault. Finding 6. |
| A staged transaction is atomic, and in no log before its commit | Storage | The trigger `staging`; runs with `storage.min_staged_size = 0` |
| A hand-over needs no etcd; a restart voids or completes it | Moves | etcd and the members fail at the trigger `switch` |
| The disks suffice: `directory rebuild` returns every commit | Directory | etcd erased around a hand-over, also together with a disk. Finding 7. |
| A move never lowers redundancy; a history fetch survives failures | Moves | Disks erased during the fetch; `verify`; the final log. Finding 4. |
| `log show --follow`, `snapshot create`, `restore` and `verify` stay exact | Operations | After all of the above |
| An in-place restore is one commit, and its exit status is true | Operations | The script below |
| Nothing destroys the last good copy | Replication | The simulator's damage phase. Finding 1. |
| Stopped or stepped clocks, slow and full disks, retention, unknown formats, the upgrade, certificate roles, limits | Various | **Not checked here**; the simulator and other tests cover them |
| Targets T1 to T16 | Design | Not audited |

### Results

The runs used virtual machines of 8 CPUs, two runs at a time, with data on tmpfs.

The check was repeated on `25598e9`. No run had a wrong reply, row, log or error, but **one failed the
2 s bound** (finding 9).

| Runs | Seeds | Successful operations | Longest write: moves alone; a single fault |
|---|---|---|---|
| The six older scenarios, twice each | 1118, and 1119 or 1120 | 205,122 | 0.32 s; 0.77 s |
| `combined`, 40 faults | 1118-1120, 1128, 1130 | 346,037 | 0.31 s |
| `tests/faults`, 584 moves | 1118 | 586,991 writes | Within the bound |
| The same with one copy and no bound, 253 moves | 1120 | 123,746 writes | 0.22 s |
| The same with four servers, 261 moves | 1119 | 67,051 writes | 0.41 s; **4.00 s** |

Earlier runs, all of them:

| Sources | Runs and seeds | Result |
|---|---|---|
| `008eeae` | The six older scenarios and `tests/faults` (default, `--stage-all`, four servers), 218 to 220 | 20 of 21 clean. `single_copy` 218 had error 1213 in two long reads, and passes since the checker adds up consecutive faults. |
| `008eeae` | `combined`: 1, 218-220, 318-320, 328-330, 418-420, 428-430 | Findings 5, 6 and 7 |
| `204ded0` | `combined` with 1 MiB flushes and 256 KiB segments: 518-520, 528, 530 | Findings 2, 5 and 7. Seed 529 did not finish. |
| `204ded0` | Every commit staged, 618-620: `handover`, `failover`, `combined` | Five clean. `failover` 619 had a write of 2.05 s. `combined` stopped at finding 2. |
| `806524a` | `combined`: 718-720, 728-730, 738, 740, 818-820, 828-830, 838, 840 | Eleven had only finding 5. Five filled the tmpfs with the test's own snapshots. |
| `36f99cc` | `combined`: 218-220, 418-420, 918-920, 928-930 | Eight clean. Three had the remainder of finding 5. In 928 a restarted server's port was in use. |
| `6cc60e2` | The six older scenarios: 1; `single_copy`: 218; `combined`: 419, 918, 919, 928, 1020 | Clean |
| `3cf791a`, `36f99cc` | Simulator: 300 seeds from 700000, and 2,500 each from 1800000 and 2000000 | Findings 1 and 8. Another 2,500 from 1900000 reported nothing before their time limit. |

**Power loss** hit three servers and their etcd members on separate machines, under `tests/faults
--cluster`. It discards unsynced pages but keeps `O_DIRECT` writes, so some losses hit a build without
`O_DIRECT`. The longest stall, 15 s, equals the clients' read timeout on a dead connection.

| Sources, seed | Losses of all servers: buffered; default | Acknowledged writes | Moves | Violations |
|---|---|---|---|---|
| `008eeae`, 232 | 4, two of them with every commit staged; 1 | 228,539 | 282 | 0 |
| `6cc60e2`, 233 | 3, one of them staged; 1, and one of a single server | 80,134 | 86 | 0 |

**Scripts** that are not kept:

| Script | Result |
|---|---|
| Ten sessions repeat about 70 statements (DDL in batches, foreign keys, implicit commits, `LOAD DATA`, users), and compare each reply with a run without faults | 27,812 statements, 56 failovers, 82 moves: no difference |
| The differential test against MariaDB, through a gateway | 441 move commands, 30,137 statements: no difference. 93 kills, 24,182 statements: only generated ids differed. They were lower, as expected if a crash returns the unseen ids of failed inserts. |
| In-place restores beside transfers and snapshot reads, with 30 failures and 34 move commands | 130 successes were logged once, and 17 failures never; no client error |

### Findings

| | Defect | Resolution |
|---|---|---|
| 1 | `verify` of an idle account used its read-only engine instance. If a first flush and a compaction followed meanwhile, the removed files counted as damage. Seed 700045 quarantined the last intact copy. | `492ea9f` |
| 2 | Any flush made a locking scan repeat its step. An `UPDATE` behind 1,200 deleted rows ran for 62 s, until the other clients stopped. | `36f99cc` |
| 3 | A replaced owner answered a view without tables, and `PREPARE`, from its old catalog. The other 37 kinds of read were right. | `705636f`. A successful `PREPARE` stays provisional, and is documented. |
| 4 | After a disk was lost during a history fetch, `status` showed no problem although one disk held the history. Replacing the next disk lost all of it. | `806524a`: `status` lists `missing_history`. `--check` fails while the fetch does. |
| 5 | Losing the owner within a row of 256 KiB closed the connection, in most failovers of such a result. | `2f6d89b`. After two failed owners it still does, since no error can follow half a row; documented. |
| 6 | With both sources of the history down, a carried transaction got error 1030. | It waits 4 s and then gets 1213. Seed 418 passes. |
| 7 | A server without copies that starts on an emptied etcd answers logins with 1045, for about 130 ms here. | Documented: it cannot tell that from a new cluster. |
| 8 | Seed 2000810 failed the simulator's 2 s bound. One transaction staged 696 small fragments at 4 ms each, while the others committed and no fence occurred. | [The window of fragments counts bytes](lock-queue-order.md). |
| 9 | `python3 -m faults DIR --seed 1119 --servers 4 --max-stall 2` stalled a client for 4.00 s while `s0` received no packets. Its accounts were taken over after 0.5 s; two had moved there 0.1 s before the fault. | The history was not kept. [The likely cause](session-paths.md), a connection in TCP's back-off, is fixed. 42 further such faults (seeds 1218-1220) stalled for at most 1.01 s. |

The checker accepts what remains of findings 5 and 7, for exactly those faults and clients. The auditor
added both exemptions after runs had failed, and a review found them too broad. Error 2013 now needs a partly
received row and a server fault during the operation. Error 1045 needs a login at a server that started without
a copy, before the rebuild. `tests/histories/test_checker.py` removes each condition in turn.

### Tests that changed

Every removed or changed line under `tests/` since `24c602a` was read. Those not listed follow a renamed
interface or add cases.

| Change | Verdict |
|---|---|
| `faults/availability.py`, `histories/checker.py` and `test_gateway.py` accept fewer errors in a failover | Stricter |
| The histories took killed servers from the fault's name, so `kill_etcd` allowed disconnects at the owner, and `fail_over_twice` at all three servers | **Weakened; restored.** The test now compares process ids. |
| The histories allow 1213 if consecutive faults kill two servers during one operation | **Relaxed after failing runs, justified** by the manual, and still stricter than at `24c602a`. Its planted violation now spans one fault, and is still reported. |
| The histories bound a move's stall by 2 s; the soak checks peaks and keeps its load; `loop_balancer_test`, `transfer_test`, `test_limits.py`, `engine_fault_test`, the `verify` assertions | Stricter |
| The simulator checks a write's locking reads only once a later read, commit or rollback succeeds | **Weakened, justified:** the manual calls them provisional. It also skips those of a transaction that then deadlocks. |
| Differential rules: errors 1142, 1143 and 1356 are equal; so are 1761 and a duplicate primary key | **Weakened, justified:** both servers must refuse, and the data is still compared. The rule for February 30 is gone. |
| The differential scenarios omit five behaviours of MariaDB | No loss: `24c602a` generated none of them |
| A standby may discard records; a slow disk is replaced; a shared checksum mismatch or a short segment does not quarantine; a damaged log moves; a server waits for a restored etcd; a record has several candidates | As strict, for behaviour that changed on purpose |
| `recovery_policy_test`, `transfer_scheduler_test`, the lease test, the defect `unfence_on_timeout`, the rollback of a spilled transaction and the spilled case of `LargeCommitTest` are gone | Their mechanisms are gone, and the replacements have tests |
| `ReportsABacklog…` no longer reopens the engine | Slightly weaker; no move waits for that backlog any more |
| `test_credentials.py`, `test_delay_relay.py`, `test_loop_affinity.py`, `ReservationsExcludeEachOther`, `session_registry_test`, `FailedIngestion…`, `SpilledTransactionDelays…`, the greeting in `rpc_test`, the netmask test | As strict, by other means |
| Other unsupported character sets, statements, nestings and size suffixes; login names without an account's prefix | As strict |
| Since their addition: the model loses no disk while any server's pending request leaves one member; `CompactionTest` drops 5 MB instead of 1 MB | Narrower, justified: a sole copy's disk cannot be lost safely, and small accounts are left to RocksDB |
