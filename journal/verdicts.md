# Verdicts on the admitted limits and leads of `f901cce`

A review listed what the documents and tests (D) and the journal (J) admitted, and the independent checks
left leads (L) without a reproducer.

| Entry | Subject | Verdict |
|---|---|---|
| D1 | Accounts under an unmounted mount point | Fixed: `test_unconfirmed_disk_gets_no_only_copy` |
| D2 | A move switches before its history | Same as [bug](bugs/source_loss_after_switch_loses_history.md) |
| D3 | An outdated copy serves after a restore of etcd | Fixed: `RebuildTest.FormerOwnerDoesNotServeFromABackupOfBeforeItsMove`; [bug](bugs/etcd_restore_after_crash_of_both_servers.md) |
| D4 | A name is reused after a rebuild without its servers | Same as [bug](bugs/rebuild_gives_name_to_newer_account.md) |
| D5 | One copy: a damaged last WAL group, or a recent disk image | Same as J2 and J3 |
| D6 | Copy stays stopped after `EIO`; simulator restarts before its check | Fixed: `simulator_seeds` requires recovery and error-free transactions before any restart. That found [a bug](bugs/damaged_candidate_is_never_copied_again.md). |
| D7 | False takeovers and a 3.3 s stall under 400 moves | Fixed: `RpcTest.HandshakesComputeOutsideTheEventLoops`, [bug](bugs/handshakes_cause_false_takeovers.md). Measured with 24 servers on four CPUs, not with 400. |
| D8 | A replaced owner's row counts and `PREPARE` replies | Fixed: `test_replaced_owner_gives_no_stale_reply` has both. The session confirms each statement; the simulator runs below that layer, and so still defers its locking reads |
| D9 | A hung disk stalls writes for over 5 s | No bug: that is `disk_timeout`, which the documents now state beside the 2 s |
| D10 | Locks held through a lost gateway | Fixed: `test_locks_of_a_lost_gateway_are_freed_within_five_seconds` now checks the bound for a killed and a paused gateway |
| D11 | Error 1045 on an emptied etcd | Fixed (`test_server_without_copies_detects_an_emptied_etcd`), also for [a new disk](bugs/new_disk_on_emptied_etcd_starts_new_cluster.md), `test_empty_server_on_an_emptied_etcd_denies_no_valid_login[True]` |
| D12 | One member's disk is lost and the other restarts | No bug: two faults, after which the restarted copy cannot know that it has every commit |
| D13 | A gateway's key writes to an empty etcd | Same as [bug](bugs/gateway_key_writes_etcd_records.md) |
| D14 | The reach of gateway and server keys | No bug: the documented roles; revocation is promised only after restarts |
| D15 | `localhost` matches every gateway | No bug: S6 defines it so, and a login must keep working when its account moves. An IP pattern restricts a login to one host |
| D16 | etcd ignores a second revocation list | Same as [bug](bugs/known_etcd_accepts_revoked_key_of_second_authority.md) |
| D17 | Error 2013 for a lost reply that is too large to store | No bug: G21 promises a closed connection instead of a guessed reply, and lists these cases |
| D18 | One failover can roll back an open transaction | No bug: the manual lists these cases. Without evidence that its locks held, error 1213 is the only safe reply; `test_replay_locks.py` checks both outcomes |
| D19 | Error 1213 after two failed owners | No bug: G18 lists it, the error is true, and the limit keeps a statement that exhausts memory from a third server. `test_statement_is_not_sent_to_a_third_owner` |
| D20 | A move can end a transaction with an old snapshot or over 32 MiB unsent | Not reproduced: for dropped or rebuilt tables, five kinds of DDL gave the same replies with and without a move. The rest is no bug: the bounds on the pause and on disk use come first, and the manual lists both cases |
| D21 | `restore --in-place --database` needs every database's history | No bug: promise O11 states it, and the command refuses before it changes anything |
| D22 | Stale generated columns of 0.1.0's cascades | Same as [bug](bugs/upgrade_changes_results_of_stored_expressions.md): values stay stale until `REPAIR TABLE`, which `test_table_repair.py` covers |
| D23 | Multi-table `UPDATE` that reads an earlier assignment | No bug: the result depends on the join order in MariaDB too; `multi_table_update.sql` compares the cases that do not |
| D24 | Nested full-text groups with mixed operators | No bug: in about 100 inspected differences among random patterns, MariaDB broke its own operators or depended on word order. InnoDB's `+apple (berry)` returns rows without `apple` |
| D25 | Overflow in a skipped operand; negation above 2^63 | Fixed: `skipped_operands.sql`, `unsigned_negation.sql`, `negated_constants.sql` |
| D26 | Zero date in a derived table; rounded condition in JSON; upsert of `NULL`; `COM_FIELD_LIST` | Same as [bug](bugs/derived_zero_date_is_not_null.md) for the first. The others remain listed differences; see J49 for the upsert |
| D27 | `restore --to-time` under a clock that was always wrong | No bug: the commits' times are the only record of time, so a consistent error cannot be detected; `--to-sequence` is exact |
| D28 | A crash leaves the rows of `ALTER TABLE`, or a reserved login name | Fixed: `test_interrupted_schema_changes.py`; the name is the same as J67 |
| D29 | Error 1053 for first logins in an election | Not reproduced: 60 first logins at a gateway, just after each of three etcd members was killed twice, all succeeded |
| D30 | The documents disagree on etcd in a cutover | No bug: a cutover needs no etcd, and `etcd.env` and the guides now say that a takeover does |
| D31 | No stall bound in CI's fault tests | Fixed: `test_stall_bound_holds_under_each_single_fault`; the full soak has the bound too. The history test still bounds only moves. |
| D32 | Multiple faults, `cut_link` and move failures are excused | Fixed: `test_availability.py`. Stalls are excused only until a fault is undone, and never by `cut_link`. One etcd member's fault explains no failure; any server's fault still explains a failed move. |
| D33 | `verify` retried until it passes | Fixed: `test_session_histories[combined]` always verifies once, and checks for reported damage and exit codes |
| D34 | Error 1213 allowed after any two server actions | Fixed: `test_session_histories[combined]` counts only servers that were the owner or the destination |
| D35 | Simulator skips history checks and fault combinations | Fixed: `simulator_seeds` checks every history, replaces disks in any state, and combines directory loss with disk errors. File damage still comes alone, and no replacement meets a directory loss. |
| D36 | Simulator accepts any client error | Fixed: `simulator_seeds` accepts only errors of the faults injected so far. Isolated faults include partial partitions, restarts, resets and directory faults. |
| D37 | Wide exemptions of the differential test | Fixed: `known_differences.py` requires an assigned nullable column with a default, and several character sets or a `UNION`; `runner.py` compares the zero date's rows with MariaDB's for an equivalent query |
| D38 | Wide limits of the short soak; minima | No bug: caches are still filling in three short rounds (one server went from 97 to 228 MiB in a round). The full soak checks minima and peaks, and `test_soak.py` plants each leak. |
| D39 | Sanitizer suppressions and omitted tests | Fixed: races in RocksDB callbacks are reported, `test_race_reports.py`. There is no suppression file; the filter drops only races with an access by RocksDB or by OpenSSL's `ASN1_STRING_cmp`, and `SstFile` annotates RocksDB's order of reads and destruction. The omitted tests measure resident memory or real time, and the fuzzers check leaks at their exit |
| D40 | Moves slow down under ThreadSanitizer | No bug: by reading, each move copies the whole history, which grows meanwhile, and each completes. `test_hot_tenant.py` covers catching up. |
| D41 | Larger model bounds disabled; tests need root | Fixed: `ModelTest.LargerBounds` runs in CI. Partitions and mounts need root, as docs/testing.md says. |
| J1 | Two owners after a restore of etcd | Same as D3 |
| J2 | One copy: a damaged last WAL group | Same as [its bug](bugs/known_damaged_last_wal_group_drops_commit.md) |
| J3 | One copy: a disk image under 5 s old | Open: fixed after an orderly stop (`test_recent_image_that_keeps_the_birth_times_is_detected`); after a crash, [no fix is possible](bugs/known_recent_disk_image_is_not_detected.md) |
| J4 | History is lost with a disk during its fetch | Same as [bug](bugs/disk_replacements_lose_unfetched_history.md) |
| J5 | History is lost with a move's source | Same as [bug](bugs/source_loss_after_switch_loses_history.md) |
| J6 | A stale etcd read deletes a copy or frees a login | No bug: by reading, a missing record deletes no copy without a tombstone, and the account is read after the login, so an older answer is refused |
| J7 | An empty etcd has no access control | Fixed: `test_etcd_refuses_gateways_and_monitors_even_without_access_control` |
| J8 | A gateway's key compacts etcd | Same as J7 |
| J9 | The reach of gateway and server keys | Same as D14 |
| J10 | Revocation needs restarts | Same as D14 |
| J11 | A restore after `account drop` has the snapshot's passwords | No bug: no later password exists anywhere, and the command says so |
| J12 | A stall of 4 s while a server receives nothing | Not reproduced: the same command passed, and 50 more such faults stalled for at most 1.03 s |
| J13 | Error 1213 in a move after a link returns | Same as [bug](bugs/move_after_healed_link_loses_session_state.md) |
| J14 | Handshakes delay heartbeats | Same as [bug](bugs/handshakes_cause_false_takeovers.md). The two bursts 30 s apart were not reproduced. |
| J15 | An etcd timeout counts as a dead peer | No bug: by reading, `probe_peer` gives no verdict if its first etcd read fails, and a peer's address is cached from its link |
| J16 | A drain never finished | Not reproduced: simulator seeds with drains converge; separate machines were unavailable. In the second case the destinations were full. |
| J17 | A drain took 44 s | Not reproduced: separate machines were unavailable. `PeerSelector` now avoids an only possible peer for 2 s instead of 30 s. The first 9 s stay unexplained. |
| J18 | A failed read of a new SST file stops the server | Same as [its bug](bugs/known_failed_read_of_new_sst_stops_server.md) |
| J19 | A disk that hangs on reads | Same as [its bug](bugs/known_hung_read_never_fails_over.md) |
| J20 | Damaged SST files on both copies | Same as [its bug](bugs/known_one_damaged_block_per_copy_stops_account.md) |
| J21 | A gap of 3.45 s across four faults | No bug: the 2 s hold for a single fault. 96 faults under `--max-stall 2` passed; the soak was not rerun for this |
| J22 | Seed 2000810 stages 696 fragments | Same as [bug](bugs/small_fragments_take_a_sync_each.md) |
| J23 | Seed 80196: 2.9 s without a fault | No bug: two like seeds exceed 2 s without any move, since arrivals outpace the hot rows ([simulator](simulator.md)). Moves may lengthen that queue's tail. Seed 80196 itself was not rerun. |
| J24 | A third seed over 2 s | Not reproduced: it is unnamed. New sweeps showed the causes of J22 and J23, and [a stall that is now fixed](bugs/partial_partition_during_publication_stalls_writes.md). |
| J25 | Commits of 5 to 8 s at 5% packet loss | No bug: no bound is promised while all links lose packets, and no client got an error. Not rerun |
| J26 | A hung disk stalls writes for 6 s | Same as D9 |
| J27 | 13.7 s under contention with paused owners | Not reproduced: 9 pauses of the fault test stalled for at most 0.42 s; the benchmark itself was not rerun |
| J28 | Locks behind a paused server or gateway | Same as D10 |
| J29 | A write of 2.05 s with every commit staged | Fixed: a throttled small commit is not staged, so it waits once, `MoveTest.ReachesASlowDiskWhenEveryCommitIsStaged` |
| J30 | A write of 2.5 s after a cancelled move | Not reproduced: one run of `single_copy` under a bound of 2 s, at a load average near 75 |
| J31 | 2.6 s when a server and its etcd member are cut off | Not reproduced: 30 separate pauses and partitions of servers, and kills and partitions of etcd members, stalled for at most 0.42 s; both at once was not tried |
| J32 | A restart with one copy takes up to 4.6 s | No bug: the 2 s need a standby; with one copy accounts wait for their server |
| J33 | Copies crawl after a round trip has risen | Fixed: `DelayWindowRecoveryTest.GrowsAgainAfterTheRoundTripHasRisen` |
| J34 | A follower lags under ThreadSanitizer after log damage | Not reproduced: in that scenario under ThreadSanitizer, on `dfd39a4`, the follower caught up |
| J35 | Stale reads with `read_lease` and stopped clocks | No bug: off by default, and promised only while clocks run |
| J36 | A replaced owner's row counts and `PREPARE` | Fixed: `test_replaced_owner_gives_no_stale_reply` |
| J37 | `restore --to-time` under a clock that was always wrong | Same as D27 |
| J38 | Random full-text patterns | No bug: see D24 |
| J39 | `IS NULL` on a derived table's zero date in an outer join | Fixed: `test_script_matches_mariadb[derived_zero_dates]` |
| J40 | `ALTER` of a `TIME` to `NOT NULL` stores zero | Same as [bug](bugs/not_null_alteration_ignores_old_default.md) |
| J41 | `FROM_UNIXTIME` of a negative quotient truncated to zero (seed 500201) | Same as [bug](bugs/temporal_function_reads_hidden_operand.md) |
| J42 | Statements that MariaDB refuses | Fixed: `self_references.sql`, `read_only_views.sql`. `SET c = DEFAULT` under `IGNORE`, `<=> '1e3'` and `UUID` arithmetic remain accepted, as listed |
| J43 | Text variable reported as binary | No bug: metadata of a listed difference; the value is text |
| J44 | `TIME` against more digits; arguments beyond 32 bits; overflows | Fixed: `skipped_operands.sql`. No bug otherwise: without the index MariaDB matches no `TIME` either, and its `ELT(4294967297, 'a')` is an integer overflow |
| J45 | Multi-table `UPDATE` and join order | No bug: see D23 |
| J46 | `UUID()` is version 4 | No bug: only uniqueness is promised, and version 1 would make tokens guessable |
| J47 | Order of assignments to variables; type after `SET @v = NULL` | Fixed: `null_variable_types.sql`. MariaDB leaves the order undefined |
| J48 | Row `IN` list of mixed types | No bug: MariaDB matches `(2, 'b')` with `(2, 'a')`, which its `=` does not |
| J49 | Upsert of `NULL` to `NULL` | No bug: the stored rows agree, and MariaDB's count of 1 means "inserted" although nothing is |
| J50 | JSON results' character set; malformed JSON | Fixed: `json_result_charsets.sql`. Malformed JSON and `JSON_ARRAY(bit)` are no bug: the independent check found that MariaDB contradicts its manual |
| J51 | Answers that depend on MariaDB's plan | No bug: a query passes only if MariaDB gives the same answer under another plan |
| J52 | Differences where MariaDB was judged wrong | No bug: listed. `LOCATE('')` and `RPAD(1, 2, 'é')` were probed again: MariaDB gives a byte offset and doubly encoded text |
| J53 | All engines roll back and persist; byte order mark; atomic `DROP` | No bug: deliberate and documented |
| J54 | Collation of stored literals; `REGEXP` case; own rows in searches; `READ UNCOMMITTED` | Fixed: `table_expression_collations.sql`; existing tables keep their rules until they get a collation. The other three are deliberate |
| J55 | Lower generated ids after a crash | No bug: after five failed autocommit inserts and a kill, the next row got the first of their ids, which `LAST_INSERT_ID()` had not shown. Only ids that a client may have seen are never reused |
| J56 | Dump with lone CR line ends | No bug: the client drops the file as one comment, with MariaDB's server too |
| J57 | Change logs that are damaged on both copies | No bug: two faults destroy the only records; reads report the damage, and the data stays. An installation refuses the zeros unless no copy is intact |
| J58 | History beyond the disk budget is removed early | No bug: a documented limit, which is logged and counted |
| J59 | `account drop` is final | No bug: a grace period would be a feature |
| J60 | A file that is damaged between its check and its installation | No bug: it equals damage just after the installation, which checksums detect at every read; a second check would read the page cache |
| J61 | A carried snapshot whose history is gone | No bug: an idle transaction must not override a size limit; it gets error 1213, never other rows. Unreachable history sources no longer arise, since a copy has its history before it becomes the owner |
| J62 | A gateway that is starved just after a move | No bug: its transactions are replayed, as `test_session_histories[handover]` checks with a pause of 2.5 s. Those whose locks others used meanwhile get error 1213, because keeping the locks would stall those others |
| J63 | A move pushes a write past `max_statement_time` | Fixed: `test_work_that_a_move_discards_does_not_count_towards_the_time_limit` |
| J64 | A failover takes named locks, table locks and temporary tables | No bug: the manual lists each case, and the client gets error 1213. Replicating session state would be a feature |
| J65 | Error 2013 if two owners fail within a row | No bug: the protocol allows no error packet inside a row; G21 and D19 |
| J66 | Error 1045 on an emptied etcd | Same as D11 |
| J67 | A crash in `CREATE USER` reserves the name | No bug: no login exists, the account can repeat the statement, and `DROP USER IF EXISTS` frees the name, as documented |
| J68 | A rebuild leaves conflicting copies undecided | No bug: it must not guess, and `account recover` decides |
| J69 | Quadratic row `NOT IN`; JSON aggregates over frames | Fixed: `test_row_membership_with_nulls_is_not_quadratic`. MariaDB refuses those aggregates; here they stop at the time limit |
| J70 | Memory overshoot between preemption points; an index build's peak | Same as [bug](bugs/listing_tables_holds_every_definition.md), the one overshoot found. With 256 MiB of server memory, an index build, a table copy and `COUNT(DISTINCT)` (error 1037) on 2,000,000 rows of 256 bytes peaked at 228 MiB. Variables carried by a move were not measured |
| J71 | A tenant's memory churn raises its neighbours' p99 | No bug: a speed target, listed in the README's limits |
| J72 | A loop of two names gives the second as a password | No bug: one line on standard input is the documented way to pass a password, and the command reports that it read one |
| J73 | `localhost`, optional client TLS, unencrypted snapshots | No bug: as D15; `sql.require_tls` enforces TLS, and encryption of snapshots is a missing feature |
| J74 | Sweep failures after a loss of etcd's data | Not reproduced: the seeds are unnamed. Stricter sweeps found [another bug](bugs/undecided_record_leaves_stale_local_route.md). |
| J75 | Fixes not rerun in their scenario | Fixed: `test_verify_after_retention_removes_the_verified_commit`, `test_session_recovery.py`. Errors 1213 and 2013 under `cut_link` did not recur in seven fault runs. The benchmark was not rerun. |
| J76 | 50 unknown writes exceed the soak's search | No bug: the check fails in that case, so it hides no loss |
| J77 | 3.4 s stall under `stop_etcd` | Not reproduced: under 2 s in five runs. `test_stall_bound_holds_under_each_single_fault` now bounds it. |
| J78 | Soak: descriptors and disk use rose | Not reproduced: the soak at `3608660` passed the descriptor check, and its total disk use was flat. A leak under 2 MiB a minute still passes. |
| J79 | A restore with a bumped revision | Fixed: `RebuildTest.RestoreWithABumpedRevisionIsDetectedByAnAccountsRecord`; [names look free until it is noticed](bugs/restored_etcd_frees_name_of_absent_account.md) |
| J80 | Exemptions for errors 2013 and 1045 | Fixed: `test_session_histories` never accepts 1045, and 2013 inside a row only after two failed owners |
| J81 | Sanitizer runs were outdated | Open: the latest [runs](fuzzing-and-sanitizers.md) found no race or memory error, but none passed; `tests/run-sanitized` |
| J82 | Areas that no check covered | No bug: gaps in coverage, without a symptom. The simulator still has no client connections, and no move of 30 GB was run for this row. |
| L | "Disk full" errors in fifty moves | Not reproduced: see the [full-size runs](storage-leads.md#moves-at-full-size) |
| L | Unexplained stalls around moves; long outages with every commit staged | Not reproduced: 96 faults beside over 1,200 moves passed `--max-stall 2`. With every commit staged, see J29 |
| L | An older owner matches an old receipt after an etcd restore | Same as [bug](bugs/resume_on_recovered_copy_repeats_earlier_reply.md); not run with a restore |
| L | A running move keeps an account on a slow disk | Same as [bug](bugs/running_move_blocks_evacuation_of_full_disk.md) |
| L | `verify` throttles or fails moves | Same as [bug](bugs/verify_fails_running_move.md) |
| L | `probe_peer` and etcd timeouts | Same as J15 |
| L | `account recover` replaces a reachable owner | Fixed: `test_copy_with_commits_that_the_owner_lacks_stays_until_it_is_discarded` |
| L | `account recover` beside a paused owner | Fixed: `ReplacementTest.SoleOwnerStopsAfterARecoveryDuringItsPartition`; its commits until it reaches etcd are the accepted loss |
| L | `account recover` with an older account of that name | Same as [bug](bugs/recover_serves_older_account_of_same_name.md) |
| L | etcd checks no permission for `Alarm` and `MoveLeader` | Same as J7 |
| L | Fifty moves onto nearly full disks | Not reproduced: [two runs at full size](storage-leads.md#moves-at-full-size), and `test_small_disks.py` |
| L | A deadlock through `flush_mutex_` or the flush permits | Same as [the pool's deadlock](bugs/recovery_deadlocks_blocking_pool.md) |
| L | A compaction's read error | Fixed: `FileDamageTest.CompactionReportsAnUnreadableFile` |
| L | One transaction over 13,000 databases | Fixed: in disk admission, `DiskFaultTest.DiskAdmissionCountsTheDatabaseListOfEachRecord`; its size belongs to the record format |
| L | systemd's start limit | Fixed: `test_service_units.py` |
| L | A route that returns to an older owner matches an old receipt | Same as [its bug](bugs/resume_on_recovered_copy_repeats_earlier_reply.md) |
| L | Connection resets close connections or stall a read | Not reproduced: 98 resets of a gateway's links under 33,121 operations closed none; the longest took 2.4 s |
| L | A reset of both ends of a link loses named locks | Fixed: `test_reset_link_keeps_locks_and_temporary_tables` |
| L | A move breaks the consecutive ids of `INSERT … SELECT` | Fixed: `InsertSelectGetsConsecutiveIds` |
| L | A recovery imports a session twice | Fixed: `test_interrupted_statement_keeps_its_time_after_a_replay` |
| L | The crash fingerprint of `EXECUTE` | Fixed: `test_standby_refuses_a_prepared_statement_by_its_text` |
| L | One error 2013 on `BEGIN` in the `handover` history | Not reproduced: by reading, the `spilled` client slept through a gateway's kill and then used the dead socket |
| L | History checker accepts 1213 for a transfer without a competitor | Fixed: `add_uncontended_rollback` in `tests/histories/planted.py` |
| L | `BETWEEN` with text and decimal bounds (seed 500759) | No bug: MariaDB compares doubles and returns a row that exceeds the upper bound by 1; tenantdb is exact |
| L | Index build with several indexes keeps the last scan's end | No bug: a batch's scans share one snapshot or exclude writers, and end by the rows' bytes, so all end at one key. `test_index_is_built_beside_writers` builds two at once |
| L | A cycle of `ON UPDATE CASCADE` | Fixed: `test_script_matches_mariadb[cascade_cycles]` |
| L | `GROUP BY TRUE`; `HAVING SUM(alias)` with `ROLLUP`; `GROUP_CONCAT` of `BIT` | Fixed: `test_script_matches_mariadb[grouping_keys]` |
| L | `sql_select_limit` for `SHOW` | Fixed: `test_script_matches_mariadb[show_limits]` |
| L | `IS_UPDATABLE` of views with subqueries | No bug: five such views agree with MariaDB. One with `RAND()` differed: [bug](bugs/volatile_view_is_listed_as_updatable.md) |
| L | `GROUP_CONCAT(a ORDER BY ?, id)` gives 1054 | No bug: with `EXECUTE IMMEDIATE`, MariaDB also takes an integer parameter as a position |
| L | Negated indexed zero lacks a test | No bug: `test_negated_zero_keeps_index_and_change_log_exact` exists |
| L | Moved WAL segments lose `NOCOW` on btrfs | Not reproduced: after the earlier fix, `lsattr` shows the flag on every segment that was moved to a btrfs loop device |
| L | 900 accounts with idle connections stay open | Fixed: `tests/integration/test_idle_sessions.py` |
| L | `no_standby` for 100 s after a write error | No bug: [reproduced](storage-leads.md) only with a second fault. It is the documented recovery time of the only other disk, and `status` shows it. |
| L | Certificate expiry | Fixed: `test_owner_gives_up_its_accounts_before_its_certificate_expires` |
| L | Idle admin, peer or metrics connections reach `vm.max_map_count` | Not reproduced: 19,000 connections to each port, near the descriptor limit. The bound of [this bug](bugs/relayed_sessions_exhaust_mappings.md) covers every listener. |
| L | SIGTERM during an unkillable statement | Not reproduced: the owner stopped within 0.8 s during each of five long statements |
| L | `status` is clean while `verify` fails after `log discard` | Fixed: `test_status_is_true_after_discarding_the_damaged_logs_of_both_copies` |
| L | Inode exhaustion moves no account | Fixed: `test_server_without_inodes_gives_up_its_accounts` |
| L | `spool/` is removed under a running owner | Fixed: `test_removed_spool_directory_is_created_again`, `StagingTest.IngestionRebuildsRemovedFiles` |
| L | `restore --in-place` over a damaged SST file | Fixed: `test_in_place_restore_starts_the_repair_of_a_damaged_owner` |
| L | `restore --in-place` to before a `REPAIR TABLE` | No bug: it gives exactly the earlier rows, and a second repair works (`test_in_place_restore_undoes_a_repair`) |
| L | A restore from a quarantined copy includes commits in doubt | No bug: [reproduced](storage-leads.md#suspected-bugs-in-operation). Their clients got no reply, and omitting them could drop an acknowledged commit. |
| L | `log show` refuses a quarantined last copy | No bug: a missing feature, since the table definitions are in the damaged engine. The error now names `restore`, whose result shows the same commits. |
| L | A replay that waits for a lock after its gateway died | Fixed: `test_blocked_replay_lasts_as_long_as_its_gateway` |
| L | `LOCK TABLES … WRITE` under `READ ONLY` | Fixed: `test_write_table_lock_needs_a_writable_session`, whose four cases equal MariaDB's |
| L | `SET autocommit = 1, autocommit = 0` does not commit | Same as [its bug](bugs/enabling_and_disabling_autocommit_does_not_commit.md) |
| L | A `FULLTEXT` index escalates locks early | Same as [its bug](bugs/fulltext_words_escalate_locks.md) |
| L | A move repeats `GET_LOCK` in `SET` | Same as [its bug](bugs/move_repeats_named_lock_call_in_set.md) |
| L | A replay drops a timed-out statement's locks | Same as [its bug](bugs/replay_drops_locks_of_timed_out_statement.md) |
| L | A replay loses a timed-out statement's assignments | Not reproduced: the transaction gets error 1213 and the variable keeps its value, `test_failover_keeps_the_assignments_of_a_timed_out_statement` |
| L | A move shuffles a row's waiters | Fixed: `test_move_keeps_the_order_of_waiters` |
| L | `SKIP LOCKED` after lock escalation | Fixed: `test_skip_locked_finds_the_row_beyond_many_locks`; beyond about 500,000 locks it waits |
| L | Eight untraced errors 1213 after failovers | Not reproduced: 20 runs of `test_session_histories` (`handover`, `combined`) had none that the checker forbids. The original runs were not examined |
| L | A replay misses another session's use of a lock | Fixed: `test_lock_history_outlasts_a_change_of_owner`, `test_replay_is_rolled_back_after_a_conflicting_lock_on_a_full_disk` |
| L | Writes through a `TEMPTABLE` view, or one with a subquery on its table | Same as [bug](bugs/temptable_view_accepts_writes.md) and [bug](bugs/view_with_subquery_of_its_table_accepts_writes.md) |
| L | Parent `UPDATE` with `EXISTS` on its cascading child gives 1062 | Not reproduced: one such update of four parents gave MariaDB's rows |
| L | `SET autocommit = 1, autocommit = 0` | Same as [bug](bugs/enabling_and_disabling_autocommit_does_not_commit.md) |
| L | `READ ONLY` with `LOCK TABLES … WRITE` or a missing table | Not reproduced: both give 1792, as in MariaDB |
| L | `DEFAULT (RAND(3))` repeats in a table copy | No bug: MariaDB gives all 40,000 rows one value |
| L | Generated `DATE(time_column)` | Fixed: `virtual_time_columns.sql`. MariaDB accepts the stored and indexed forms too |
| L | `a DEFAULT (b + 1), b DEFAULT (1 + 2)` | Same as [bug](bugs/default_reading_later_constant_default_is_refused.md) |
| L | View over an unnamed non-ASCII derived column | Not reproduced: views over `'é'`, `CONCAT('ü', 1)` and an emoji read as in MariaDB |
| L | `DESCRIBE` of a broken view | Same as [bug](bugs/describe_succeeds_on_broken_view.md) |
| L | Window key whose alias shadows a column | Same as [bug](bugs/window_key_prefers_column_to_alias.md) |
| L | Joins of `TIME` with other types | Not reproduced: `INT`, `VARCHAR`, `DATETIME`, `DATE`, `DECIMAL` and `DOUBLE` agree |
| L | `nopad_as_cs`, `big5` and `latin7` orders | No bug: MariaDB's [other order](bugs/unindexed_big5_and_latin7_sorts_differ.md) contradicts its manual. Not reproduced for `nopad_as_cs`, with 13 strings |
| L | Strict multi-row MyISAM insert | Fixed: `strict_engines.sql` |
| L | JSON under `CONVERT TO` | Fixed: `json_conversion.sql` |
| L | `CREATE TABLE … SELECT` of 81 digits | Same as [bug](bugs/create_table_select_exceeds_decimal_precision.md) |
| L | `GET_LOCK()` and `LENGTH()` as BigInt | Same as [bug](bugs/lengths_and_lock_results_are_bigint.md) |
| L | `FULLTEXT` lock escalation | Same as [bug](bugs/fulltext_words_escalate_locks.md); another insert now waited only after a million words in one transaction |
| L | Four computations over their time limit | Not reproduced: each ended after 1.0 s with error 1969 under a limit of 1 s |
| L | Derived emoji beside `utf8mb3` gives 1267 | Fixed: `definition_contexts.sql`, `derived_emoji.sql`. Unlike in MariaDB, the emoji does not equal a stored `?` |
| L | `CREATE TABLE … FOREIGN KEY … SELECT` from its parent gives 1452 under `READ COMMITTED` | No bug: MariaDB gives 1452 too when a parent's `DELETE` commits meanwhile |
| L | Crash in `PlanCache::remove_oldest_variant` | Fixed: `test_plan_cache.py` |
| L | A backslash converted to `sjis` | [Open](bugs/sjis_backslash_has_other_code.md) |
| L | Error 1833 for a self-referencing cascade | Fixed in `cascade_into_not_null.sql`: making both columns nullable in one statement is refused, as in MariaDB. `foreign_key_checks=0` changes neither server's answer. |
| L | Dropping a clustered key that a foreign key needs | Fixed where MariaDB gives error 1025. Where the statement also provides another clustered key, MariaDB succeeds and then refuses valid children with error 1452; error 1553 stays. |
| L | `rate = 0.1 AND rate IN (0.1, 5)` matches a `FLOAT(7,3)` only in MariaDB | Not reproduced: MariaDB 10.11.19 found no row in 16 forms, with decimal, double and string constants, with and without an index. Three are in `fixed_float_comparisons.sql`. A match would contradict `rate IN (0.1, 5)` alone, which is false there. |
| L | An insert that references itself through a later index | Fixed: `self_references.sql` |
| L | Temporary tables' definitions escape the session's bound | Fixed: `test_temporary_table_definitions_are_bounded` |
| L | A `SET` of 150,000 assignments ignores its time limit | Fixed: `test_assignment_time_is_independent_of_the_variable_count` |
| L | Connector/J's generated keys and pooled `USE` | Fixed: `test_jdbc_tracks_the_session` |
| L | A restore of etcd after two moves | Fixed: `RebuildTest.FormerOwnerDoesNotServeFromABackupOfBeforeTwoMoves` |
| L | A server that is added later is never tried as a standby | Fixed: `ProgressTest.CandidateThatStaysDamagedIsReplacedByALaterServer` |
| L | Stalls after consecutive faults | No bug: an owner that is lost while it has no standby holds the only current copy, so the account waits for it. In 1,200 simulated sequences of three faults or moves, writes resumed within 1.6 s of the last fault's end. |
| L | Moves of over 8 s around restarts | Not reproduced: about 850 simulated moves just after three kills, pauses, partitions, restarts or moves took at most 1.1 s. A move waits for a destination that is down. |
| L | A server without its volume becomes the only member, and the volume is then mounted | No bug: by its logs it took over from a lost peer. The mount then hides the only current copy, so the account refuses service, as after the loss of that disk. |
| L | `KILL CONNECTION` gives error 1094 across failovers | Fixed: `tests/integration/test_kill.py::test_kill_whose_reply_is_lost_takes_effect_once` |
| L | `KILL CONNECTION` returns before the locks are free in moves | Fixed: `tests/integration/test_kill.py::test_locks_are_free_after_kill_during_moves` |
| L | A nested `SET STATEMENT … FOR SET` differs from MariaDB | Fixed: `tests/integration/test_sessions.py::test_only_the_last_of_consecutive_set_statement_clauses_applies` |
| L | `net_write_timeout` does not extend the limit on an unread reply | Same as [bug](bugs/write_timeout_disconnects_reading_client.md) |
| L | `ADD FOREIGN KEY` on `MyISAM` needs no privilege on the parent | No bug: only an index is kept, also after a change to InnoDB, and a missing parent gives the same reply. With `ENGINE=InnoDB` in the statement it gives error 1142 |
| L | Uncharged memory in a differential run of 900 seeds | No bug: it repeated, and heap profiles put 86% of the live memory under each seed's `verify`, which replayed the whole history. The rest, without memtables, was 20 to 38 MB. Resident memory levelled off once the block cache was full |
| L | Table definitions close connections at 256 MiB | Fixed: `test_listing_and_dropping_hold_one_definition_at_a_time`. A query that buffers 80 MB of `COLUMNS` is still evicted, and closes its session if that holds more in cached definitions, as documented |
| L | The last phase of a long `SET` cannot be interrupted | No bug: it applies the values together. A whole `SET` of 150,000 assignments took 0.3 s, and one of 900,000 ended 0.4 s after its limit |
| L | Node's `batch()` keeps rows after a duplicate key | No bug: bulk execution is not offered (`docs/clients.md`), so the batch is not one statement |
| L | Differences in a million generated statements | Open: four in the last million, one of them MariaDB's bug, three not attempted; `generated_queries_differ_in_rare_cases.sql` |
| L | A `DELETE` whose cascade changes its subquery's table | No bug: the independent check found that MariaDB deletes rows that its `SELECT` does not match, and agrees with us under `in_to_exists=off` |
| L | A killed `COMMIT` leaves its transaction open | Fixed: `test_killed_commit_ends_its_transaction` |
| L | `SYSDATE()` fails a replay | Fixed: `test_replay_gets_the_same_clock_readings_and_relevances` |
| L | A reset between a gateway and its relay | Fixed: `RpcTest.RelayPassesOnAResetButNotAClose`; not tried with processes |
| L | Renaming a parent gives error 1213 | Fixed: `test_rename_of_a_parent_gives_way_to_a_transaction` |
| L | Adding a foreign key gives error 1213 | No bug: of four workloads beside that DDL, one gets the error here, and the same one and another on MariaDB |
| L | Expression defaults of `TEXT` and `BLOB` columns | Fixed: `table_expression_collations.sql` |
| L | 512 of 97,948 statements of MariaDB's tests differ | Same as the bugs in [that comparison](mariadb-test-statements.md) |
| L | A quotient in an `IN` subquery of `DECIMAL(20,9)` | No bug: MariaDB agrees unless it materializes the subquery; `plan_dependent_values.sql` |
| L | `LOCATE` and `STRCMP` of `JSON_TYPE` | Fixed: `json_type_collation.sql` |
| L | Two interleavings are not serializable | No bug: [the checker repeats undone statements](interleavings.md), and rejects MariaDB for that too |
| L | An impossible `WHERE` takes the snapshot | [Fixed](bugs/impossible_where_takes_snapshot.md) since: `test_select_keeps_the_snapshot_only_if_it_searches_a_table` |
| L | Error 1213 after `SHOW TABLES` or many `SYSDATE()` readings | No bug: only after a crash, as documented for a reply that differs; `test_planned_change_of_owner_repeats_no_statement` |
| L | Error 1213 for an untouched row after two failovers | No bug: the gateway missed an owner whose lock history is lost, so no evidence exists; `test_lock_history_outlasts_a_change_of_owner` |
| L | Definitions with the new expression rules on servers of f901cce | Same as [bug](bugs/old_owner_misreads_new_expressions.md) |
| L | `ON UPDATE CASCADE` into a `NOT NULL` child | Same as [bug](bugs/cascade_into_not_null_is_accepted.md) |
| L | An invalid `VIRTUAL` UUID in `RETURNING` | Same as [bug](bugs/returning_accepts_invalid_virtual_value.md) |
| L | `KILL QUERY` through a gateway of `f901cce` also cancels the next statement | No bug: that gateway numbers no statements, and `f901cce` alone did it in 1 of 2,443 such kills under moves. Current gateways did it in none of 5,158 |
| L | `account kill` in a cutover returns before the locks are free | Same as [bug](bugs/account_kill_returns_before_carried_locks_are_free.md) |
| L | Prepared `CHECK TABLE` has no columns; client test `bug36004` | Same as [bug](bugs/preparation_omits_columns_and_keeps_warnings.md) |
| L | Client test `bug15510` | Same as [bug](bugs/unbuffered_fetch_misses_warning_count.md) |
| L | No test of `KILL` with two sessions of one id | Fixed: `KillTest.SparesBothSessionsWithOneConnectionId` |
| L | Client test `datetime_ranges` | Open: [no attempt](bugs/out_of_range_temporal_parameter_is_refused.md), `test_out_of_range_date_parameter_becomes_zero` |
| L | A throttled commit waits with its locks | Fixed: `test_waiting_move_does_not_stall_the_writers_of_one_row` |
| L | An owner without etcd stalls after its standby removes itself | No bug: it waits as for a crashed standby, and trusting the report [lost commits](bugs/replaced_owner_adopts_record_of_its_successor.md) |
| L | Stalls of 5.8 s after consecutive faults | Not reproduced: with a standby, six second pauses stalled at most 0.48 s. Two that came before the standby had returned stopped the only member, for their whole 4 s. |
| L | Syncs of 3 s stall a transaction for 6.1 s | No bug: by reading, a commit waits for the running sync and its own, and each is below `disk_timeout` |
| L | Certificates that expire a second apart move all accounts to one server | No bug: by reading, the first server leaves while the second is still healthy, and accounts do not return by themselves |
| L | A cluster mixed with `f901cce` loses updates | No bug: in one such cluster, an old owner lost 3,531 of 8,657 guarded updates, and an upgraded owner none of 4,576 |
| L | `verify --snapshot` fails during continuous moves | No bug: each move restarts it, and after 10 s it says that the account has left |
| L | `KILL QUERY` gave error 1094 behind a paused gateway, and the victim continued | Not reproduced as such. Reading found two ways for a victim to continue, a later kill that finds its session and `COM_CHANGE_USER`; [both are fixed](bugs/kill_query_revives_connection_reported_unknown.md). |
| L | Quotients in views | Fixed: a view with `ORDER BY` or a subquery, or within an outer join, [rounded them](bugs/rare_conversions_differ_from_mariadb.md) |
| L | `sql_quote_show_create=0` and `NO_TABLE_OPTIONS` are ignored | [Fixed](bugs/show_create_ignores_session_options.md) |
| L | An old owner accepts new tables whose results have changed | Fixed for 0.3.0 by [format version 4](schema-semantics.md#migrating-stored-expressions). 0.2.0 no longer joins a rolling upgrade. |
| L | Error 1213 in a move with one copy, through a gateway that is cut off from both servers | No bug: the new owner frees a silent gateway's locks after 1 s. A transaction whose rows another session has changed since gets the error and has no effect, and any other commits. `check_move_with_one_copy_and_isolated_gateway`; the original run was not kept. |
| L | Throttled writers under `LOCK TABLES` stall for 4.4 s | [Fixed](bugs/throttle_delays_add_up_under_table_locks.md) |
| L | A benchmark move stalled for 42 s under a steal of 5 CPUs | No bug of the move: windows without one [stalled for 49 s](cost-of-fixes.md) in that run. The 32 connections could not keep their schedule, and a stall includes that backlog. |
