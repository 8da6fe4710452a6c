# Verdicts on the known bugs of 0.4.0

The manual, the journal and CI admitted 110 bugs, limits and suspicions at `c7f2cd31`. Today 33 are fixed, 19 open, 45 documented limits, 6 not reproduced and 7 missed targets.
The verdicts are model-labelled. They were compared with the linked records, which name their tests; those tests were not run again for this page.

"By reading" means that nothing was run. **Not examined** means that nobody has tried to reproduce or fix it since that release. A documented limit is not a fix.

| Id | Bug | State | Evidence |
|---|---|---|---|
| | **Lost commits and history** | | |
| KB1 | An identical clone starts while the original is cut off from etcd: two writers | Open | [Detected afterwards](bugs/identical_clone_is_taken_for_a_reboot.md). Independent checks agree that the default settings allow no prevention. |
| KB2 | A disk image of the last 5 s before a crash lacks commits | Open | [Five cases are detected](bugs/known_recent_disk_image_is_not_detected.md), among them any image without a reboot. Independent checks agree that the rest cannot be. [A slow owner's promotion](bugs/image_during_slow_owners_promotion_loses_commits.md) has a shorter window of its own. |
| KB3 | A removed standby takes over in old files of etcd | Open | [Fixed with three servers](bugs/restored_etcd_frees_name_of_absent_account.md). With two, a block image is undetectable; a check for copied files is untried. |
| KB4 | A server that has just returned is not chosen as witness | Fixed | [Record](bugs/returned_server_is_no_witness.md) |
| KB5 | `--copies 1` lacks the clone lease and the second sync | Fixed | [Record](bugs/single_copy_account_lacks_protections.md) |
| KB6 | A suspended original, or a clone with the memory, defeats the lease | Open | [Fixed for a suspension](bugs/suspended_original_serves_beside_its_clone.md). After a hypervisor's pause, [a peer or a gateway now ends the lease](bugs/paused_original_serves_beside_its_clone.md), but not before the first commits. A cloned memory stays undetected. |
| KB7 | An old image is not compared with the archive's last segments | Open | [The window of 30 s is closed](bugs/known_recent_disk_image_is_not_detected.md). The check still follows the start of service, as part of KB2. |
| KB8 | Old files of etcd free a later account's name | Open | [Fixed for a server that answers](bugs/restored_etcd_frees_name_of_absent_account.md). A silent one that joined after the copy remains, as part of KB3. |
| KB9 | A full or replaced witness log is deleted | Fixed | [Record](bugs/full_witness_log_is_deleted.md) |
| KB10 | Commits under `commits_alone` are lost with the owner's disk | Documented limit | [By reading](answer-leads.md#admitted-limits): without a second server, the alternative is no writes |
| KB11 | A cut-off only owner commits after a forced recovery | Documented limit | [By reading](answer-leads.md#admitted-limits): the operator has accepted the loss |
| KB12 | A hung server that was replaced at its address resumes | Fixed | [Record](bugs/hung_server_replaced_at_own_address_loses_commits.md); an identical clone is KB1 |
| KB13 | An import misses an administrator's unlogged write or later DDL | Open | [Narrowed](bugs/import_misses_unlogged_write.md) to a table beyond the 2 MiB that the switch compares again, if it also has a logged write or no reliable `UPDATE_TIME` |
| KB14 | An administrator writes to a source that restarted before its seal | Documented limit | [Reproduced](import-leads.md); a repeated import reports it |
| KB15 | An outage of the archive outlasts local retention | Documented limit | [By reading](archive-leads.md): the alternative is to stop commits |
| KB16 | The archive loses an object that the copies have trimmed | Documented limit | [It keeps one copy](archive-leads.md); `tests/restores/` requires that the latest state becomes restorable again |
| KB17 | Change logs are damaged on every copy | Documented limit | [The tables stay](answer-leads.md#admitted-limits): `test_account_serves_intact_tables_if_both_copies_are_damaged` |
| | **Wrong answers** | | |
| KB18 | Generated values of an earlier release are stale | Open | [Fixed for unindexed `VIRTUAL` columns](bugs/upgrade_changes_results_of_stored_expressions.md). An automatic migration of the others was built and undone. |
| KB19 | A backslash has another code in `sjis` | Open | [Three attempts failed](bugs/sjis_backslash_has_other_code.md); a conversion for each account is untried |
| KB20 | The snapshot starts at another statement than in MariaDB | Fixed | [Record](bugs/impossible_where_takes_snapshot.md); 16 forms still differ, and follow MariaDB's manual |
| KB21 | Logins get 1045 after a new disk meets an emptied etcd | Fixed | [Record](bugs/new_disk_on_emptied_etcd_starts_new_cluster.md) |
| KB22 | Preparing `SET`, `DO` or `FLUSH` resolves no table | Fixed | [Record](bugs/preparation_skips_nested_queries.md) |
| KB23 | A replay ignores gap locks that others held meanwhile | Documented limit | [Reproduced](bugs/replay_misses_lock_use_without_commit.md): the result is that of a scan before the insert. One fix was rejected, and none built. |
| KB24 | Computed invalid text matches the zero date | Fixed | [Record](bugs/computed_invalid_text_matches_zero_date.md) |
| KB25 | Writes overtake a swap whose owner fails within one commit | Documented limit | [By reading](session-leads.md); not reproduced, and no fix tried |
| KB26 | An old owner ignores account defaults in an upgrade | Not reproduced | [Obsolete, by reading](session-leads.md): it needs a release before 0.4.0 |
| KB27 | `restore --to-time` under a clock that was always wrong | Documented limit | [By reading](answer-leads.md#admitted-limits). [A step of the clock](bugs/restore_all_ignores_clock_step.md) is refused. |
| KB28 | A multi-table `UPDATE` depends on the join order | Documented limit | [Six join forms agree](answer-leads.md#sql) with MariaDB in both forced orders |
| KB29 | The listed differences from MariaDB | Documented limit | [The list](../docs/sql-functions.md#known-differences-from-mariadb-1011) grew by four rows. **Not examined** row by row. |
| KB30 | Sizes lack a closed copy's deferred commits | Documented limit | [By reading](answer-leads.md#admitted-limits): at most 256 KiB, in `top --by-size` |
| | **Security** | | |
| KB31 | Any server's key reaches every account | Documented limit | [By reading](answer-leads.md#admitted-limits): any server can come to hold any account |
| KB32 | Some etcd versions need the role `root` | Documented limit | [Their own rule](bugs/denied_status_call_hides_etcd_restore.md), by reading |
| KB33 | etcd accepts a gateway certificate of an earlier release | Documented limit | [Only without access control](answer-leads.md#admitted-limits). The test exists: `test_gateway_certificate_of_an_earlier_release_cannot_use_etcd`. |
| KB34 | `restore` accepts a reserved name | Fixed | [Record](bugs/undrop_accepts_reserved_name.md). No list has an administrator's personal user name. |
| KB35 | A revocation needs restarts | Documented limit | [Fixed for new connections to servers](answer-leads.md#admitted-limits). Open connections and etcd still need one. |
| KB36 | `localhost` matches a local client of any server | Documented limit | [By reading](answer-leads.md#admitted-limits): the password is still needed |
| KB37 | An erasure's snapshot keeps deleted rows | Fixed | [Record](bugs/erasure_snapshot_keeps_deleted_rows.md). A versioned bucket still needs its own rule. |
| KB38 | TLS and encryption are off by default | Documented limit | [By reading](answer-leads.md#admitted-limits): they need the operator's certificates or keys |
| KB39 | The second of two names becomes a password | Documented limit | [Fixed for a file](bugs/last_name_of_list_becomes_password.md); in a pipe it cannot be told from a password |
| | **Crashes and hangs** | | |
| KB40 | Readers of rows under 1 MiB exceed the memory limit | Fixed | [Record](bugs/small_statements_exceed_server_memory.md) |
| KB41 | Unread `log show` commands exceed it | Fixed | [Record](bugs/unread_log_shows_exceed_server_memory.md) |
| KB42 | Partial rollbacks keep locks | Open | [Four cases are fixed](bugs/partial_rollback_keeps_locks.md). Upserts, some cases of `UPDATE IGNORE` and two bounds remain. |
| KB43 | A crashing statement with other literals crashes the standby | Fixed | [Record](bugs/crashing_statement_is_repeated_on_standby.md). An owner that the kernel kills still cannot report its statement. |
| KB44 | Commits hang if another writer takes the WAL's space | Fixed | [Record](bugs/wal_space_is_taken_after_its_reservation.md) |
| KB45 | A witness restarts around a takeover, and nobody serves | Documented limit | [It cannot prove its log complete](../docs/durability.md#witnesses): `TakeoverThatARestartOfTheWitnessInterruptsWaitsForAnOperator`. No fix was tried. |
| KB46 | A standby that was paused in an election of etcd does not take over | Documented limit | [The cost of KB3's fix](bugs/restored_etcd_frees_name_of_absent_account.md), by reading |
| KB47 | An account stalls while etcd and its standby are down | Documented limit | [Four designs were rejected](witnesses.md#not-built), by argument |
| KB48 | With one copy, a cut-off or paused server stops after 8 s | Documented limit | [The cost of the lease](server-identity.md#a-lease-against-clones). [A pause of 5 s](bugs/short_pause_ends_lease_for_etcd_outage.md) no longer ends it. |
| KB49 | A dead server's registration blocks `account create` | Documented limit | [`account create` now tries other servers](bugs/account_create_tries_no_other_server.md). If all have restarted since an election of etcd, the refusal is [the cost of KB8's fix](bugs/restored_etcd_frees_name_of_absent_account.md). |
| KB50 | One disk is lost and the other member restarts | Documented limit | [That copy may be an old image](verdicts.md) (D12). [Fixed for takeovers that had begun](bugs/standby_restart_interrupts_paced_takeovers.md), at the cost of [an open bug](bugs/takeover_intents_block_returning_owner.md). |
| KB51 | A rebuild leaves an account undecided without a member | Documented limit | [Fixed for an absent predecessor](witnesses.md#rebuilding-the-directory-without-a-member); an absent witness may have taken over |
| KB52 | A replay waits after over 32 skipped inserts | Documented limit | [Reproduced, and the bound raised](bugs/replay_waits_for_lock_taken_later.md) to 1,024 for short keys |
| KB53 | An interrupted import leaves neither side serving | Documented limit | [Reproduced](import-leads.md); one repetition resolves it |
| | **Other promises** | | |
| KB54 | Long stalls of a move on 1 Gbit/s under CPU steal | Missed target | [T1](../docs/performance.md#targets): up to 27 s, and as long without a move |
| KB55 | Aborts on a full disk fail others' locking statements | Fixed | [Record](bugs/aborts_on_full_disk_block_other_accounts_dump.md) |
| KB56 | Aborts use up the margin of deletions | Fixed | [Record](bugs/abort_receipts_consume_deletion_margin.md) |
| KB57 | `KILL` gets 1021 on a full disk | Open | [Narrowed](bugs/kill_fails_without_wal_space.md) to an account that has used its own allowance |
| KB58 | A replay locks a skipped row that is its own parent | Fixed | [Record](bugs/replay_locks_key_of_skipped_self_reference.md) |
| KB59 | `CREATE TABLE … SELECT` deadlocks with a swap | Fixed | [Record](bugs/create_select_deadlocks_with_swap.md) |
| KB60 | A failover ends a `CALL` with temporary tables half done | Documented limit | [Documented](../docs/stored-programs.md#moves-and-failures); **not examined** |
| KB61 | An event's run with temporary tables or named locks is abandoned | Documented limit | Narrowed for moves, after [a read](bugs/move_abandons_event_that_reads_temporary_table.md) and [a drop](bugs/move_abandons_event_that_drops_temporary_table.md) of such a table. Failovers, two lost owners and merged times were **not examined**. |
| KB62 | A failover loses named locks, table locks and temporary tables | Documented limit | [Documented](../docs/clients.md#when-a-transaction-is-rolled-back); **not examined** |
| KB63 | A failover fails a transaction of over 4 MiB, or a late replay | Documented limit | [Documented](../docs/clients.md#when-a-transaction-is-rolled-back); **not examined** |
| KB64 | A move rolls back a transaction with over 32 MiB unsent or without history | Documented limit | [Earlier verdicts](verdicts.md) (D20, J61, J62). [Missing history](bugs/new_copy_lacks_history_of_running_read.md) now comes from the archive; the rest was **not examined** again. |
| KB65 | A move to a slow disk throttles its account for 60 s | Documented limit | [The bound is `moves.stall_timeout`](bugs/move_to_slow_disk_throttles_account_for_ever.md); no shorter one was tried |
| KB66 | A move from a full disk needs too large a flush | Fixed | [Record](bugs/move_off_full_disk_needs_large_flush.md). `snapshot create` still reports the full disk. |
| KB67 | Stalls of 5 to 8 s with a hung disk, packet loss or one copy | Documented limit | [Earlier verdicts](verdicts.md) (D9, J25, J32); **not examined** again |
| KB68 | Goodput under overload is below 90% | Missed target | [T15](../docs/performance.md#targets): 60 to 72%, [half explained](overload.md#the-load-generators-start). Long statements were **not examined**. |
| KB69 | A standby that was always slow, or a slow witness, stays | Documented limit | [The rule is relative](../docs/replication.md); **not examined** |
| KB70 | Uploads to S3 are not paced | Documented limit | [Documented](../docs/moves.md#sharing-the-network); **not examined** |
| KB71 | Damage to a closed copy shows only at its next open | Documented limit | [The cost of deferral](shared-checkpoint.md#deferral); **not examined** |
| KB72 | A scan locks a gap between an insert's check and its write | Open | [Fixed for a plain `INSERT`](bugs/scan_passes_insert_that_waits_for_parent.md). `REPLACE`, upserts, `INSERT IGNORE` and inserts in functions and triggers need KB42's fix. |
| KB73 | WordPress retries the old server at an import's switch | Documented limit | [Reproduced](import-leads.md): no comment is lost, and the retries are in PHP |
| KB74 | An old owner refuses new tables in an upgrade | Documented limit | Not with 0.4.0 (`test_old_owner_writes_the_tables_of_an_upgraded_server`), except for [another division scale](bugs/table_expressions_ignore_div_precision_increment.md). Triggers were not tried. |
| KB75 | Stalls with 400 moves, drains and abusive neighbours | Missed target | [T7 and T10 to T12](../docs/performance.md#targets) |
| KB76 | The benchmarks miss their targets | Missed target | [Most still do](../docs/performance.md#targets) |
| | **Suspicions** | | |
| KB77 | A serial re-execution once ended with other rows | Not reproduced | [No recurrence](interleavings.md#serial-re-execution) in 192,000 earlier transactions; not run again |
| KB78 | An in-place restore issues an id again | Fixed | [Record](bugs/restore_of_dropped_table_reissues_reserved_id.md); the original schedule was not kept |
| KB79 | Stalls of 13 and 42 s in a move under CPU steal | Missed target | [T1](../docs/performance.md#worse-runs). [A related cause](bugs/copy_starves_throttled_commits.md) is fixed, but those runs were not traced. |
| KB80 | A throttled move stalls under `LOCK TABLES`; 1213 with a cut-off gateway | Fixed | [The stall is fixed](bugs/throttle_delays_add_up_under_table_locks.md). The error was **not examined** again. |
| KB81 | Two simulator seeds do not converge | Documented limit | [Both need an operator](witnesses.md#checks), and pass now that the simulated one acts |
| KB82 | The stop of 25,000 accounts was never timed | Fixed | [It took 312 s](bugs/stop_waits_for_expired_tails.md), and now [13 to 16](dense-stop.md) |
| KB83 | Stalls of cut-off gateways, a lost address and a paused relay | Open | [The first is fixed](bugs/gateway_does_not_relay_through_third_server.md). The others were **not examined**. |
| KB84 | No full run under sanitizers passed | Open | [The runs](fuzzing-and-sanitizers.md). The latest ones found one defect, which is fixed, and none passed completely. |
| KB85 | Disjoint updates of 490,000 rows deadlock | Not reproduced | [No error in 28 runs](session-leads.md) |
| KB86 | Unexplained errors 1213 under Django and TCP resets | Open | [A probable cause](bugs/lost_write_reply_passes_locks_to_waiters.md) is fixed, by reading. Neither was run again. A reset can still fail a `COMMIT` [with temporary tables](bugs/lost_reply_discards_kept_transaction.md) or [without writes](bugs/lost_reply_fails_commit_without_writes.md). |
| KB87 | A temporary table gives 1053 in a move to an old server | Not reproduced | Not against 0.4.0, in a run with that release: `test_old_owner_resumes_temporary_tables_and_refuses_another_division_scale` |
| KB88 | `restore --no-replay` failed once during moves | Not reproduced | [38 more runs](archive-leads.md) beside 88 moves |
| KB89 | Error 1833 of self-references; `FLOAT(7,3)` in `IN` | Fixed | [The first is fixed](verdicts.md), and the second not reproduced |
| KB90 | Event loop iterations of 10 to 44 ms in the differential test | Open | [A lead](open-leads.md); **not examined** |
| KB91 | Drains on separate machines hung or took 44 s | Missed target | [Ten servers drained](../docs/fleet-performance.md#moves-a-drain-and-a-lost-machine) in 17 s, in 65 s beside a lost machine, and in 106 s with more steal. [The cause of the 65 s](bugs/drain_waits_for_lost_destination.md) is fixed. The original two were not traced. |
| KB92 | A `DELETE` got 1021 once after many kills | Not reproduced | [10 more runs](storage-leads.md#leads-of-the-check-of-c7f2cd31); kills now have their own allowance |
| KB93 | Areas that no independent check had tried | Open | A gap in coverage. [The archive has now run in the fleet](fleet-archive.md). Untried: [torn writes on a device](storage-leads.md#leads-of-the-check-of-c7f2cd31), [a real kill for lack of memory](limit-leads.md), a real clone. |
| KB94 | Tests are skipped without root or an old program; two inject no fault | Open | A gap in coverage, [still listed](open-leads.md); **not examined** |
| | **Loosened tests** | | |
| KB95 | A restore test waits out the first uploads to SeaweedFS | Documented limit | The wait stays in `test_cluster_destroyed_under_load_is_restored_up_to_the_lag`. [By reading](archive-leads.md), that delay counts as lag. |
| KB96 | The expected failure for stalls of 2.3 s was deleted | Open | [Those seeds were overloaded](bugs/simulated_transaction_exceeds_stall_bound.md). [Two others](bugs/simulated_hot_rows_stall_beside_moves.md) have an expected failure. |
| KB97 | A test of a slow move used a timeout of 10 s | Fixed | `test_move_of_a_busy_account_to_a_slow_disk_ends` has the default of 60 s; the throttle is KB65 |
| KB98 | Writes may overtake the swap of a silent gateway | Documented limit | [The swap then fails](table-replacement-order.md), and its test checks that no row is lost |
| KB99 | WordPress's retries are off in the import test | Documented limit | Still off, to keep it short. [It passed once with them](import-leads.md); see KB73. |
| KB100 | The simulated operator recovers an interrupted takeover | Documented limit | It still does; see KB45 |
| KB101 | The count of syncs ran without the archive | Fixed | `test_commits_sync_the_wal_once_per_group_and_no_other_file` has it again |
| KB102 | One session history ran without the archive | Fixed | `test_session_histories[process]` has it again, by reading |
| | **Failures in CI and in the fleet** | | |
| KB103 | A disk image from a delayed write to etcd loses commits | Fixed | [Record](bugs/image_after_delayed_takeover.md), and [its recovery](bugs/recover_discards_commits_of_replaced_member.md) |
| KB104 | A hanging upload hides a new account's lag | Fixed | [Record](bugs/new_account_hides_archive_lag.md) |
| KB105 | A session resumes on a half-recovered connection | Fixed | [Record](bugs/half_healed_connection_ends_session.md) |
| KB106 | Error 1213 in a move just after a link returns | Fixed | [Record](bugs/lost_write_reply_passes_locks_to_waiters.md) |
| KB107 | Three tests failed intermittently | Fixed | KB106, [`verify`'s race](bugs/verify_overtakes_applied_mark.md) and [the count of inodes](bugs/flush_miscounts_inodes.md) |
| KB108 | The first login to a closed, damaged account fails | Fixed | [Record](bugs/first_login_to_damaged_closed_account_fails.md). Two tests of removed history that changed with it were **not examined**. |
| KB109 | `verify` fails after the remedy for wrong checksums | Fixed | [Record](bugs/archive_keeps_wrong_checksums_after_remedy.md) |
| KB110 | False takeovers and errors with 400 servers | Missed target | [Still thousands](../docs/fleet-performance.md#moves-a-drain-and-a-lost-machine), mostly from machines without CPU time. The latest run had no client error without a double fault. [A later fix](bugs/handshake_queue_completes_no_handshake.md) has not run on a fleet. |

## Promises that became weaker

39 changes to the manual weakened a promise: 16 while the features of 0.4.0 were built, and 23 in the release's final text, some of them for the second time.
The reasons come from reading the records and commits. Unless a row says otherwise, the weaker form still holds.

| # | Weaker promise | Was a failing run the reason? | Today |
|---|---|---|---|
| 1 | A recent disk image can lose commits of any account without a second member | Yes: a reproduced loss | Open, and narrower: KB2, KB7 |
| 2 | A clone can write beside an account that commits alone or has `--copies 1` | No: an independent check's argument | Fixed for `--copies 1` (KB5); open otherwise (KB1) |
| 3 | One lost shared file quarantines many closed copies | No: [fewer syncs](shared-checkpoint.md#problem) | KB71 |
| 4 | An idle account closes after 24 h, not 30 s | No: the same design | Its memory is [bounded](../docs/storage.md#open-and-closed-accounts); T9 is missed |
| 5 | Compaction after a small delete can wait 24 h | No: the same design | Unchanged |
| 6 | `--copies 1` has no second sync | No: an omission | **Restored**: KB5 |
| 7 | A new copy omits archived history | No: [faster moves](archive.md) | KB16 |
| 8 | Statements behind an interrupted one can wait over 1 s | Yes: [writes overtook a swap](bugs/writes_overtake_restarted_swap.md) | The cost of that fix |
| 9 | Fewer commits count against `moves.pinned_budget` | Yes: [a long copy throttled its account](bugs/long_copy_throttles_account.md) | The cost of that fix; retention bounds the rest |
| 10 | Idle accounts are taken over last | Yes: [4,817 false takeovers](dense-failover.md#problem) | [Its bug](bugs/standby_restart_interrupts_paced_takeovers.md) is fixed: KB50 |
| 11 | A `COMMIT` outside a transaction is not confirmed | No: [it reveals nothing](parallel-confirmation.md) | Unchanged |
| 12 | A dense server is ready before it has confirmed its records | No: [a faster start](dense-failover.md) | Each copy still confirms before it serves |
| 13 | With one copy, a cut-off server stops after 8 s | Yes: [a clone lost commits](bugs/identical_clone_is_taken_for_a_reboot.md) | The cost of that fix: KB48 |
| 14 | With one copy, a start after a machine's crash waits 8.5 s | Yes: the same | It now also covers `--copies 1` |
| 15 | A paused standby does not take over, and a resumed server creates no account | Yes: [old files of etcd lost commits](bugs/restored_etcd_frees_name_of_absent_account.md) | The cost of that fix: KB46, and KB49, which is narrower |
| 16 | `account drop` keeps the copies for 7 days | No: [a feature](account-drop.md) | `--purge` erases at once |
| 17 | Some etcd versions need the role `root` | No: by reading, [they hid a restore](bugs/denied_status_call_hides_etcd_restore.md) | KB32 |
| 18 | A table replacement is never a deadlock's victim | Yes: [writes overtook a swap](bugs/writes_overtake_restarted_swap.md) | The cost of that fix, as in MariaDB |
| 19 | Long queries lengthen a loop's iteration by a quarter | No: scheduling for throughput (`dca0fe66`) | T7 is missed beside abusive tenants |
| 20 | Logins wait under overload, and get 1040 after 3 s | Yes: [goodput of 43 to 60%](overload.md#problem) | T15 is still missed: KB68 |
| 21 | A rolling upgrade from 0.2.0 must pass through 0.3.0 | No: code for old programs was removed | It starts from 0.4.0 now |
| 22 | A moved copy keeps only 5 s of archived history | No: as row 7 | [A running read that it broke](bugs/new_copy_lacks_history_of_running_read.md) is fixed |
| 23 | Disks keep 1 h of history, and the archive one copy | No: [the two tiers](../docs/archive.md#history-in-two-tiers) | KB15, KB16 |
| 24 | `log show`, `verify` and `restore` can need the archive | No: the same | Unchanged |
| 25 | A snapshot file has only the local change logs | No: the same | Unchanged |
| 26 | `log discard` erases only with `--archive` | No: the same | It now also erases deleted rows (KB37) and [a lost account's history](bugs/purge_of_successor_leaves_lost_account_restorable.md), but not [a dropped column](bugs/erasure_keeps_dropped_column.md) |
| 27 | `account drop` frees no space for 7 days | No: as row 16 | Unchanged |
| 28 | Idle accounts stay open and cost memory | No: as row 4 | The budget now shrinks with `limits.server_memory` |
| 29 | More alterations copy their table | Yes: [stored values differed from MariaDB's](bugs/table_copy_recomputes_stored_columns.md) | The cost of that fix |
| 30 | Procedures and cursors count towards a replay's 4 MiB | No: a new feature's bound | KB63 |
| 31 | A `CALL` that may have committed can get 2013 | No: a new feature's limit | KB60 |
| 32 | Logins get 1040 below `sql.max_connections` | Yes: as row 20 | KB68 |
| 33 | 20 more listed differences from MariaDB | **Yes**: differential runs, answered by documentation | KB29. `test_mariadb_defects.py` justifies some; the others were **not examined**. |
| 34 | An old owner gives 1030 for new expressions in an upgrade | Yes: [it evaluated them wrongly](bugs/old_owner_misreads_new_expressions.md) | Narrower from 0.4.0: KB74 |
| 35 | An upgrade needs `account repair`, and stops some logins and upserts | Yes: [stale values](bugs/upgrade_changes_results_of_stored_expressions.md) and [a login `root`](bugs/customer_can_create_root_login.md) | Open: KB18 |
| 36 | Servers refuse to write without the role `root` | No: as row 17 | KB32 |
| 37 | Default client names are reserved | Yes: [a dump went into a customer's account](bugs/customer_can_create_root_login.md) | The cost of that fix |
| 38 | No cascade from a nullable into a `NOT NULL` column | Yes: [MariaDB refuses it](bugs/cascade_into_not_null_is_accepted.md) | The cost of that fix |
| 39 | With one copy, a start after a crash takes 8.5 s longer | Yes: as row 14 | The same |

Rows 1, 20, 32, 33 and 35 describe a failure without ending it. The other failing runs led to fixes, whose cost the weaker promise states.

Three promises have become narrower since: [a statement under 1 MiB can wait for memory](bugs/small_statements_exceed_server_memory.md),
[an old snapshot can end with error 1213](bugs/open_snapshots_fill_disk_beyond_storage_limit.md), and [a transaction reads the newest rows of a MyISAM table](bugs/procedure_reads_stale_myisam_counter.md).
Each is the cost of a fix for a failing test.

## Changes to existing tests

An independent check read each line that was removed or changed in `tests/` from `6337062d` to `81d196bf`. `known_differences.py` is unchanged.

| Change | Verdict |
|---|---|
| `DEFAULT` reading the previous row: an expected failure became a case of `test_mariadb_defects.py` | Justified. MariaDB stores a value of another row, and tenantdb's with a column list. Its manual allows a default to refer only to earlier columns. |
| New case there: an unassigned `TEXT` default | Justified. MariaDB's manual says that `DEFAULT` and an omitted column get the same value, but for `DEFAULT (CONCAT(body, '!'))` it stores `!` and `a!`. |
| New case: a wide `DECIMAL` in `IN` | Justified. Its manual evaluates a list of constants in the left operand's type, and its `=` and a list of one agree with tenantdb. |
| New case: a quotient beside `DATE_FORMAT` | Justified. Its manual compares a decimal and a string as doubles, as it does for `CONCAT` of the same call. |
| `test_reads_change_no_stored_value` expects a recomputed `VIRTUAL` value | Weaker, since it read no stored value any more. **Restored** with a `STORED` column. |
| `test_values_are_current_without_a_repair` reads a `STORED` column | As strict. Its former assertion passes in a test of its own. |
| The readers of 250 kB | As strict: a new case, with the former bound. It cuts stored rows of 900 kB. Stored rows of 250 kB peaked at 384 to 403 of 512 MiB in 12 runs, and `6337062d` passes with them too, so no test was kept. One of ten other runs evicted fewer than ten sessions, and its peak was not read. |
| Two full-disk tests stop in order instead of being killed (`6ff43d85`) | Right, since only an orderly stop flushes. But one no longer read its rows after a restart. **Restored**, and both also run with a kill. |
| `test_undropped_account_is_restored_live_or_refused` lost its expected failure | Weaker at first: the case passed only with the new name records. It now also runs without them. [The bug remains](bugs/missing_undrop_manifest_restores_idle_account_as_dropped.md) for an undrop that 0.4.0 archived before a later snapshot, and `test_missing_undrop_manifest_before_a_later_snapshot` is expected to fail. |
| Eleven tests of recoveries that lose commits run without the archive, and one hides it | Justified: [a recovery now keeps archived commits](bugs/recover_discards_archived_commits.md). Their assertions are unchanged, and `test_recovery_from_archive.py` has the default. |
| Two tests of a successor's password delete its log instead of erasing it | Justified: an erasure now removes the lost account's history too |
| An import's test of an event's collation requires a blocker | Weaker at first: `--cancel` changed the result of an event that reads `@@collation_database`. [That is now a blocker too](bugs/cancelled_import_changes_event_result.md). |
| The import's skipped login must be refused | As strict: it also compares the rows after the remedy |
| The model check expects `kSingleDisk` without the fetch | Weaker at first; `TakeoverWithoutAFetchLosesACommit` has the loss again. The model dropped two assumptions, which is stricter. |
| A witness test commits 2 MiB instead of 4 | Stricter: the larger commit never completed, and the test now asserts its premise |
| The quarantine's unit test takes bare fingerprints | As strict: `test_standby_refuses_the_statement_with_other_literals` has the other account and the other statement |
| A repeated restore of a lost account may be refused | As strict: the expected failure accepted a refusal too, and the test now follows its advice and reads the rows |
| The other expected failures lost their marks or moved | As strict: each has a passing test of the same or an equivalent case |
