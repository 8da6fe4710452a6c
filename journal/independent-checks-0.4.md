# Independent checks of 0.4.0

A model that wrote none of the code ran these on real processes, on one loaded machine, while the mechanisms were landing. The histories use the
recorder and checker of [the audit](promise-audit.md), with all its kinds of request, two gateways and three etcd members. They check P1 to P5,
exactly-once effects, reads and locks. P6 and P7 have the checks further below.

## Histories

| Commit | Cluster | Operations | Faults | Moves | Violations |
|---|---|---|---|---|---|
| `2bc6836c` | Two copies, a checkpoint every 100 ms, 1 MiB for open accounts | 428,645 | 26 | 318 | 0 |
| `3ebb1474` | One copy, with the archive | 634,433 | 51 | 461 | 0 |
| `3a8310a1` | Two copies, with history trimmed after 200 ms; partitions and pauses of an owner together with a gateway | 580,043 | 40 | 821 | 0 |
| `b4f72a23` | Three copies, with the archive | 793,763 | 48 | 1,092 | 0 |
| `c434b7c5` | An upgrade from `fa871b1`, with kills and pauses; one gateway stayed old | 240,137 | 11 | 268 | 0 |
| `c434b7c5` | A second server is killed, wiped, paused or cut off while the first is down | 581,898 | 40 pairs | 421 | 0 |
| `842ccf1f` | Two copies, defaults | 611,522 | 53 | 573 | 0 |
| `aaf79bb5` | One copy, defaults | 447,766 | 27 | 418 | 0 |
| `aaf79bb5` | Two copies | 527,846 | 33 | 587 | 0 |
| `aaf79bb5` | Three copies | 526,993 | 32 | 738 | 0 |
| `aaf79bb5` | An upgrade from `fa871b1` | 167,898 | 5 restarts | 249 | 0 |
| `ac501cf8` | Two copies | 501,525 | 25 | 587 | 0 |
| `5db307fe` | Two copies; run by the author of the last fix | 387,857 | 120 s of them | | 0 |
| Before `d1931086` | Restarts, elections and losses of etcd, alone and with a server's failure | 227,391 | 27 | 309 | 0 |
| `0688c8ed` | Four servers: a link with 25 ms of delay or 50 Mbit/s, a server that pauses repeatedly, a flood of logins, an absent archive, a pause during an election | 269,370 | 20 | 353 | 0 |
| `0688c8ed` | One copy: pauses and partitions that outlast the server's lease | 186,506 | 19 | 146 | 0 |
| Before it landed | The early release of a silent gateway's locks: paused, killed and cut-off gateways | 173,170 | 29 | 379 | 0 |
| Before it landed | 72 replacements of gateways beside failovers, cordons and automatic balancing | 110,320 | 19 | 177 | 0 |
| `2e1ad212` | Two copies, with cordons and late returns | 226,854 | 25 | 343 | 0 |
| `2e1ad212` | Three copies | 176,951 | 19 | 280 | 0 |
| `2e1ad212` | An upgrade from `fa871b1`, with kills and pauses; one gateway stayed old | 78,944 | 8 | 153 | 0 |
| `1ed3e1b2` | Two copies, four servers | 512,472 | 45 | 685 | 0 |
| `e53b8758` | One copy, with replacements of gateways | 180,545 | 17 | 159 | 0 |
| `e53b8758` | Two copies, the same | 130,971 | 15 | 226 | 0 |
| `e53b8758` | Three copies, the same | 188,433 | 14 | 224 | 0 |
| `e53b8758` | An upgrade from `fa871b1`, with kills and a pause | 182,492 | 8 | 221 | 0 |
| Before `83c4d2be` | Four servers, with witnesses replaced every 256 KiB | 337,339 | 35 | 461 | 0 |
| `f84bafc3` | One copy | 292,066 | 36 | 489 | 0 |
| `f84bafc3` | Two copies | 440,963 | 37 | 587 | 0 |
| `f84bafc3` | Three copies, four servers | 314,966 | 29 | 628 | 0 |
| `f84bafc3` | An upgrade of every process from `fa871b1`, with kills and pauses | 189,488 | 13 | 237 | 0 |
| `f84bafc3` | Two copies, under AddressSanitizer, with no report | 302,853 | 25 | 221 | 0 |

## The final code

These ran on `f84bafc3`, and do not cover the later change of `information_schema` in `01781640`. The load average was 25 to 120 on 32 CPUs.

| Check | Result |
|---|---|
| The checker itself | It reported each of 33 violations that were planted in the upgrade's history. The script that plants them first needed a guard for a lock request that wrote nothing. |
| `tests/upgrade`, with `fa871b1` | All 21 passed |
| The 379 earlier reproducers | 378 pass, two of them with `--purge` added. The other has timed out since `fa871b1`. |
| Simulator seeds 8100001 to 8110000 | 9,998 passed, and 8107182 counted as overloaded. 8100546 stopped the simulator, which took the exit of a replaced process for a disk failure; it passes since `8bf632f2`. |
| Differential test | 1,027,691 statements, 138,245 of them in the scenario `programs`, with [three differences](differential-testing.md). Six loop iterations took 10 to 13 ms. **Each of the 11 runs of all scenarios failed its memory check**; see below. |
| Interleavings | 10,000 seeds broke no invariant; [12 had another result](interleavings.md) than MariaDB |
| AddressSanitizer, on the changed areas | No report. 561 tests passed. One exceeded the stack limit of nested functions with its larger frames, and one missed a short state of a move. |
| ThreadSanitizer, on the changed areas | No report. 119 tests passed, and one expected a move to copy history that the archive already had. |
| ThreadSanitizer, on sessions and load | No report. 53 passed, among them six session histories. `combined` reached a limit of 650 s in its final `log show`. The count of syncs saw the archive write two accounts' segments, 22 s into the test. The hand-over below failed again. |
| Not repeated | The soak, the complete sanitizer runs and the scripts for imports, witnesses and `--from-archive`, which ran on the commits below. The fuzzers and prepared differential statements did not run. |

The differential test's server grew 297 to 441 MB beyond its charges, against a limit of 256 MiB, with three or four clients. The scenario `plans` is new, and its tables are larger.
Without `verify`, the figure was 178 MB after 100 seeds and 222 MB after 500. With the scenarios of `fa871b1`, it was 45 MB against that release's 35.
So concurrent runs of `verify` cause the excess, within the 256 MiB that [the manual](../docs/isolation.md) allows each. Why they need so much was not traced.

The histories were repeated on `3056a553`: 180 s each with one, two and three copies, and 70 s of an upgrade of every process from `fa871b1`.
Their 509,552 operations, 90 faults and 1,271 moves showed no violation by the product, and the checker reported all 33 planted ones. Its only other report was an `AttributeError` inside PyMySQL,
whose gateway was killed during `LOAD DATA LOCAL`; that write was absent, as expected. The checker's error summary first needed a guard for an operation without a statement label.

On `417a8ea9`, after the last fix, they ran for 120 s each with one, two and three copies, and for 109 s with one copy and no disk faults: 500,996 operations, 61 faults and 1,086 moves, with no violation by the product.
The checker reported all 33 planted ones, and one account that it could not read or check: its only copy had been replaced by an old disk image, so it refused service, as designed.

At `3f3f8458`:

| Check | Result |
|---|---|
| The soak | Passed: 30 rounds, 3,251 moves and 779,118 writes. The longest stall was 1.39 s. |
| AddressSanitizer, all integration, import and fault tests | 1,722 passed and 18 failed. Seven failed through a use after free, and two showed the late swap; see the findings. Three read history from the archive, two lacked a program, and one found its port taken. Two are those above, and one that depends on timing passed when repeated. |
| ThreadSanitizer | No report. 231 passed, and the run's time limit ended it at 96%. `check_handover_confirms_an_earlier_reply` failed twice; by the logs, its gateway stayed paused for more than the 1 s after which a move drops its locks. |

## Other checks that found nothing

| Subject | Commits | Check |
|---|---|---|
| Shared checkpoint | `2bc6836c` to `842ccf1f` | 20, 60 and 900 small accounts: 36,384 commits through kills, moves, drops, in-place restores and 6 damaged shared files, then `verify` and `restore --all`. A full disk, also at a restart. |
| Archive | `2bc6836c`, `3ebb1474` | A restore after each of 10 faults, at the first report of no lag. Reads of trimmed history, an absent archive, a purge. |
| Witnesses, three copies | `b4f72a23`, `c434b7c5` | 62 episodes of overlapping failures. Two needed an operator, as documented. Of 19 scripted second failures, 15 recovered by themselves, and the others refused service. With the archive in place of the predecessor, 14 of 15 recovered; in the other, it was unavailable. |
| Stored programs | `3a8310a1`, `c434b7c5` | 40,477 calls of 14 kinds and 406 runs of events through 110 faults; definers' privileges; 934 table copies by triggers beside writers |
| Schema changes | `2bc6836c`, `c434b7c5` | 18 kinds on a moving and a static account; 158 changes beside writers, through 261 moves |
| Serializability | `c434b7c5` | 39,195 commits, repeated in log order, through 52 faults |
| In-place restore | `842ccf1f` | 27 restores beside writers |
| Statements that a gateway answers | `2459efd8` | 9,108 short sessions beside the owner's own replies, and 482 with a move or a failover at such a statement |
| Session recovery | `c434b7c5`, `13c3b07e` | Replies through 190 failovers equal those of a static account, apart from 6 errors 1213. `fa871b1` gave 8 in 206. |
| Planner | `c434b7c5` | 7,831 random queries beside MariaDB. In 153, MariaDB gives our answer without its indexes and pushdown. In 3, it omits the `ROLLUP` rows that `HAVING column IS NULL` selects. |
| S3 and encryption | `c3157d8d` | Writers through a 13 s outage of the store, a move, a server with the wrong key, expiry, a purge and the end of a drop's grace period. `restore --all` then gave the exact rows, and refused a missing and a wrong key. |
| Damaged objects | `c3157d8d` | Each of 26 objects deleted, emptied, halved, changed in one bit, given an unknown version or replaced by another, with and without a key. No restore changed the archive. The three wrong results are below. |
| Rebuilds with witnesses | Before it landed | 47 episodes of kills, partitions, old images and losses of etcd, with partial rebuilds. No read missed an acknowledged row. |
| Cordons and labels | Before they landed | 15 such episodes with drains and returning copies. No row reached a server without the label. |
| Gateway replacement | Before it landed | The replies to 45,000 statements through 100 replacements equal those of an account without moves |
| Batched confirmations | `2e1ad212` | 33,590 reads beside 8,000 to 15,400 confirmations a second, through 16 partitions, pauses and kills. None was stale. The mechanism was later reverted for its speed. |
| Import | `c3157d8d` | 30 patterns of writes between the comparison and the switch: 28 exact, one refused, and one below |
| Sequences, stored programs, compression, PROXY headers and a MariaDB replica, together | `3f3f8458`, `f84bafc3` | 154 faults and 891 moves, with one and two copies. None of 856,874 sequence values repeated, and 17,827 calls took effect once. Replicas by GTID and by file showed no partial transaction, and ended equal after 15 kinds of DDL and bulk change. |
| `import --all` into two namespaces | `3f3f8458` | 108 accounts from two servers with equal logins, beside writers, through 75 moves and 20 kills, pauses and partitions, also of the command and a source |
| The tail of an import and of a rollback | `6674bfdd` | 16 accounts with cascades, swapped unique values and rows without a key, through 42 moves and 21 restarts. Both sides were equal after each switch. |
| The choice of a witness | `2b1a729c` | 11 episodes with six servers, of which one was eligible. The owner found it at once, or within 1.6 s of its return; once it used a cordoned one meanwhile. The owner was then killed: nine lost nothing, and the two that had committed alone, without an archive, refused service. |
| `account recover --from-archive` | Before it landed, and `2930fd2a` | 29 recoveries of seven kinds, with kills of the server and the command. Then a move, `verify`, `restore` and `restore --all` gave the exact rows. |
| Partly archived change log files | Before it landed | 69 moves with staged commits, open snapshots and kills, each followed by `log show`, `verify` and a restore |
| Partitions of 2 s | `2b1a729c` | 148, with moves and hot rows |
| Earlier reproducers | `3ebb1474` | 335 of 336 pass, two of them with `--purge` added. The other has timed out since `fa871b1`, because etcd refuses its first step. At `842ccf1f`, the 95 for the cluster, storage and failovers gave the same results. |
| The same, and the 20 open cases of `fa871b1` | `841ce6cc` | 355 of 356 pass, with the same exceptions. Seven passed only in a second run; they had failed within minutes of each other, while the machine's disk was filling. Two ran at `2e1ad212`, once their library was installed. |

## Findings

None came from these histories. The freed memory and the swap came from the tests under AddressSanitizer. All others but the undrop came from a script aimed at one step of a mechanism.

| Finding | Kind | State |
|---|---|---|
| An owner that returned with an old copy of its files served without 20 commits, and deleted its witness's log | Loss | Fixed, and checked again |
| The same without a witness, with two copies configured; also in `fa871b1` | Loss | The same |
| With one copy, a recent image served although the archive had later commits. The lag was 0, and new commits were not uploaded. | Loss | The same |
| After a rebuild of the directory, `account recover` ignored a running witness | Loss | The same |
| `restore --all --to-time` preferred an account that a later restore had created, and gave its older rows | Wrong answer | The same |
| A dropped account ran its events | Wrong write | The same |
| A clone's trigger wrote into the original database | Wrong write | The same |
| `restore --all` omitted dropped accounts; a move with the archive closed the sessions of a paused gateway; `clone` accepted the name `information_schema` | Promise | Fixed |
| `account recover` deadlocked a server that had a waiting client | Hang | Fixed before the report, and checked again |
| `account recover --lost-server` went ahead while the witness was down, and gave up its commits | Announced loss | Fixed, and checked again |
| An account that has lost all its disks returns from the archive only by `account drop` and then `restore --all` | Missing procedure | Documented and tested |
| [An undrop did not reach the archive](bugs/undrop_is_not_archived.md) | Loss | Fixed |
| With old files of etcd, an outdated copy served if the witness had restarted, or if the later owner returned with an empty disk | Loss | Fixed, and checked again |
| A rebooted original's report of lost commits was deleted once the account had moved, since the new copy omits archived history | Undetected loss | Fixed, and checked again |
| `restore --all` omitted the commits of a server's newest pack if that was missing or had no readable header | Wrong answer | Fixed, and checked again |
| It restored a dropped account as a live one if a part of its last snapshot was missing | Wrong answer | Fixed, and checked again |
| One damaged placement rule stopped the restore of every account, and a new archive lacked the earlier rules | Promise | Fixed, and checked again |
| A failed `restore --all` on an emptied etcd, and a gateway's outdated saved route, gave valid logins error 1045 | Wrong answer | Fixed, and checked again |
| A silent session lost its named locks together with a contended row lock, against the manual | Promise | The manual now says so |
| The import recomputed a stored generated column that depends on the session's time zone | Wrong answer | The import now refuses; checked again |
| [The process list showed freed memory](bugs/process_list_reads_freed_call_text.md) | Security | Fixed by the checker |
| [A swap succeeded after writes had overtaken it](bugs/silent_swap_succeeds_after_writes.md) | Wrong answer | The same |
| The pause for a new witness stopped an account for as long as etcd was at its quota | Hang | Fixed before it landed. The stall is now 0.3 to 0.4 s. |
| One replica cannot follow two accounts at one address | Promise | The manual now says so |

## Verdicts on the open losses

Each record says that no design can do better. Each argument compares two runs correctly, but proves less than that.

| Record | Verdict |
|---|---|
| [An identical clone](bugs/identical_clone_is_taken_for_a_reboot.md) | Prevention is impossible, given commits without etcd and reboots without an operator. Detection is not: the original keeps its commits and later reaches etcd, so it could report its heads and stop those accounts. It only logs an error and exits. The loss also covers an account that should have a standby and commits alone, which has no lease. |
| [Old files of etcd](bugs/restored_etcd_frees_name_of_absent_account.md) | True where only the dead owner knew of the removal, as with two servers. With a third, the witness knows. A standby that asked its peers for their highest revision before a takeover in a new Raft term would leave only the case in which they are all silent too. |
| [A new disk on an emptied etcd](bugs/new_disk_on_emptied_etcd_starts_new_cluster.md) | Not true. With an archive, the server itself reports that the marker belongs to another cluster, and still answers 1045. Without one, a cluster identifier in the configuration, written once at setup, would tell the cases apart. Nothing is lost, so leaving it open is a choice of cost. |
| [A recent image](bugs/known_recent_disk_image_is_not_detected.md) | True for commits that never left the machine. It was not true with an archive, or for an owner that had removed its standby; both are now detected. `account recover --from-archive` now fetches the archived commits. |
| An image from the replacement of a member | Not true: the removed member still has the commits. `83c4d2be` closed most of that window. [The rest](bugs/image_after_delayed_takeover.md) is detectable in the same way, so leaving it open is a choice of availability. |

Later work built both suggestions. What remains of the first two records cannot be prevented without an operator after each such
restart, but it is detected once the silent server or the original returns.

## Readability

`src/cluster/directory/registration_policy.cpp` alone says whether a starting process may serve, and its four tables match the code. A second reader found the same.
`src/sql/recovery_machine.h` alone says what happens to a session after a failover. It did not define a withdrawn reply, and the formatter had garbled one of its tables.

## Changes to existing tests

All changes to the tests of `fa871b1`, up to `c7f2cd31`, were read. These check less than before:

| Test | Change |
|---|---|
| `test_write_stays_behind_a_waiting_swap_through_a_failover` | It was expected to fail. Its replacement accepts that writes overtake the swap of a paused gateway, provided that the swap then fails. |
| `test_move_of_a_busy_account_to_a_slow_disk_ends` | It lost its mark of an expected failure, but runs with `moves.stall_timeout` at 10 s instead of 60 s. That [hid a bug](bugs/move_to_disk_with_varying_syncs_never_ends.md), and it now has the default. |
| `test_simulated_transactions_keep_the_stall_bound` | Deleted with [a verdict](bugs/simulated_transaction_exceeds_stall_bound.md), and no fix |
| `test_account_stays_undecided_while_an_absent_server_may_be_newer` | It ended with `status --check`, and now reads only the degraded accounts. It now waits until the check passes, which is as strict. |
| `PendingSessionTest.KillOfAQueryEndsWithItsStatement` | Deleted with the interface that it used. `KillTableTest` now covers that case and the rest of `KillTable`. |
| Three rolling upgrade tests | Deleted with the support for a rolling upgrade from `f901cce` |
| `test_commits_sync_the_wal_once_per_group_and_no_other_file`, and the session history `process` | They ran without an archive. Both have one again, with the former assertions. |
| `simulator_stall_bound_1` and `simulator_stall_bound_2` | Since `841ce6cc` they run at half the arrival rate. Their author measured that the full rate exceeds the bound without any move. |
| Two retention tests in `test_history.py` | They run without an archive, with the same assertions |
| `test_no_comment_is_lost` | WordPress no longer retries the old server. With its defaults, a request at the switch does, as [the manual](../docs/import.md#what-the-application-sees) says. |

The changes from `3f3f8458` to `f84bafc3` were read too, and so were these:

| Test | Verdict |
|---|---|
| `BalancingPolicyTest`, with a bound of 1.6 instead of 1.5 | Weaker, and right: the policy starts a relief at 1.6 |
| `RuntimeTest.AdmissionFinishesStartedWorkFirstAndKeepsGroupsTogether`, which repeats a round | As strict. Only the time before the round's start decides the repetition, not its result. |
| Tests of removed history without an archive (`8e4e0703`, `728ad895`, `2b1a729c`) | Right, with the same assertions. Four were run with an archive, and failed only because it supplied the history. No test now discards a damaged log while an archive exists. |

The checker changed these, and another reader reviewed each:

| Test | Change |
|---|---|
| `test_move_history.py` | It runs without an archive, with the same assertions |
| `test_waiting_move_does_not_stall_the_writers_of_one_row` | It also starts its outage in the state `switching` |
| The simulator | With a duplicate server, a process may exit because it was replaced during its start |
| `tests/run-sanitized address` | It includes the imports, and omits `test_programs_obey_the_accounts_limits` |

## Not tried

Power loss, a real clone of a machine, a full disk on a witness, any S3 service but SeaweedFS, and any network but loopback.
