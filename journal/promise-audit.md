# Audit of the promises

The problem: after `24c602a`, the cutover, failover, read safety, the directory, large commits, history
transfer and session recovery were all rewritten, and each was tested alone. A model that wrote none of
them reviewed the changed tests, recorded client histories under overlapping faults, and checked them.
It then fixed findings 1 to 3 itself. [The first release's audit](promise-audit-first-release.md)
describes the recorder and lists the earlier promises, which the same runs check again.

No recorded history had a lost, repeated or uncommitted write. Directed scripts and the simulator found
a loss of change logs, the quarantine of an intact copy and a stale read. The last two are fixed, and
`status` now warns before the first. One stall of 4 s is unexplained.

## The check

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

## Promises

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

## Results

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

## Findings

| | Defect | Resolution |
|---|---|---|
| 1 | `verify` of an idle account used its read-only engine instance. If a first flush and a compaction followed meanwhile, the removed files counted as damage. Seed 700045 quarantined the last intact copy. | `492ea9f` |
| 2 | Any flush made a locking scan repeat its step. An `UPDATE` behind 1,200 deleted rows ran for 62 s, until the other clients stopped. | `36f99cc` |
| 3 | A replaced owner answered a view without tables, and `PREPARE`, from its old catalog. The other 37 kinds of read were right. | `705636f`. A successful `PREPARE` stays provisional, and is documented. |
| 4 | After a disk was lost during a history fetch, `status` showed no problem although one disk held the history. Replacing the next disk lost all of it. | `806524a`: `status` lists `missing_history`. `--check` still exits with 0 then. |
| 5 | Losing the owner within a row of 256 KiB closed the connection, in most failovers of such a result. | `2f6d89b`. After two failed owners it still does, since no error can follow half a row; documented. |
| 6 | With both sources of the history down, a carried transaction got error 1030. | It waits 4 s and then gets 1213. Seed 418 passes. |
| 7 | A server without copies that starts on an emptied etcd answers logins with 1045, for about 130 ms here. | Documented: it cannot tell that from a new cluster. |
| 8 | **Open.** Seed 2000810 fails the simulator's 2 s bound. One transaction stages 696 small fragments at 4 ms each, while the others commit and no fence occurs. | The bound was left as it is. |
| 9 | **Open.** `python3 -m faults DIR --seed 1119 --servers 4 --max-stall 2` stalled a client for 4.00 s while `s0` received no packets. Its accounts were taken over after 0.5 s; two had moved there 0.1 s before the fault. | Not explained, and the history was not kept. 4 s is also a peer connection's silence timeout, so a gateway may have missed a takeover. 42 further such faults (seeds 1218-1220) stalled for at most 1.01 s. |

The checker accepts what remains of findings 5 and 7, for exactly those faults and clients. The auditor
added both exemptions after runs had failed, and nobody else has reviewed them.

## Tests that changed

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
