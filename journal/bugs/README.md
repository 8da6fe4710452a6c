# Bugs

One file for each bug: its symptom, cause, fix, test and cost. The reproducers that the files name belong to the
independent checks. Each open bug has a test that is expected to fail.

## Open

- [`restore --all --to-time` takes the old password of a copy under a former name](restore_all_takes_password_of_copy_under_former_name.md)
- [`SHOW WARNINGS` fails a transaction's replay between 0.4.0 and this release](show_warnings_fails_replay_between_releases.md)
- [An erased account from after the target time fails `restore --all --to-time`](erased_later_account_fails_restore_all.md)
- [`restore --all` ignored a successor that release 0.4.0 had restored](restore_all_revives_password_of_unmarked_successor.md)
- [Takeover intents block an owner that returns while etcd accepts no write](takeover_intents_block_returning_owner.md)
- [A swap revives a login that the original locked or dropped after the copy was made](swap_revives_locked_or_dropped_login.md)
- [A program's subquery after a NULL argument starts no snapshot](subquery_after_null_starts_no_snapshot.md)
- [`restore --snapshot` revives a password if the account's replacement was renamed](snapshot_restore_misses_renamed_replacement.md)
- [`restore --all --to-time` silently omits a purged original that a restore had created under another name](restore_all_omits_replacement_of_restored_account.md)
- [`restore --all --to-time` misses some drops and undrops during an outage of the archive](restore_all_misses_name_change_in_outage.md)
- [`account recover` searches the states and packs of all servers](recovery_searches_packs_of_all_servers.md)
- [A lost reply to a `COMMIT` without writes can give error 1213](lost_reply_fails_commit_without_writes.md)
- [An image taken while a slow owner promotes its standby lacks commits](image_during_slow_owners_promotion_loses_commits.md)
- [An outdated runtime mark stops a server that has lost nothing since its recovery](stale_runtime_mark_stops_recovered_server.md)
- [The snapshot of an erasure has the values of a dropped column](erasure_keeps_dropped_column.md)
- [`SELECT … INTO` reads another value of an earlier target than MariaDB](select_into_depends_on_mariadbs_plan.md)
- [Some lost replies still cost a session its locks or temporary tables](lost_reply_discards_kept_transaction.md)
- [An import misses an administrator's write with `sql_log_bin=0`](import_misses_unlogged_write.md)
- [An original whose lease has expired archives an unacknowledged commit, which stops its clone](unacknowledged_commit_of_original_stops_clone.md)
- [A locking scan passes an insert that waits for its parent row](scan_passes_insert_that_waits_for_parent.md)
- [An original whose clocks a hypervisor has stopped serves beside its clone](paused_original_serves_beside_its_clone.md)
- [A copy on a slow link stalls large transactions that lock one row](copy_stalls_writers_of_one_row.md)
- [A standby with a moderately slow data disk delays large commits for more than 3 s](moderately_slow_data_disk_delays_large_commits.md)
- [Two simulator seeds stall transactions on hot rows for over 2 s](simulated_hot_rows_stall_beside_moves.md)
- [A missing manifest makes `restore --all --to-time` restore an idle account as dropped](missing_undrop_manifest_restores_idle_account_as_dropped.md)
- [A move of a writer at five times the link's rate can send a long backlog](throttled_move_sends_long_backlog.md)
- [A server's small commits wait for more than two checkpoints beside its replicas' records](replicas_records_delay_own_commits.md)
- [Rows of an earlier release can violate checks and generated columns whose functions were corrected](upgrade_changes_results_of_stored_expressions.md)
- [A backslash converted to `sjis` has another code than in MariaDB](sjis_backslash_has_other_code.md)
- [With one copy, an identical clone of a server that is cut off from etcd with its peers is taken for its reboot](identical_clone_is_taken_for_a_reboot.md)
- [A kill gets error 1021 once a full disk's allowance or WAL space is used up](kill_fails_without_wal_space.md)
- [With one copy, an image from the last 5 s before a crash serves without the later commits](known_recent_disk_image_is_not_detected.md)
- [Some partial rollbacks keep locks that MariaDB releases](partial_rollback_keeps_locks.md)
- [An old copy of etcd's files is trusted until a server that has seen a later state reaches it](restored_etcd_frees_name_of_absent_account.md)

## Fixed: lost data

- [`account recover` replaced a copy with a shorter one](recover_replaces_copy_with_shorter_one.md)
- [An owner on an unconfirmed disk forgot the lost standby of an account that is set to one copy](unconfirmed_disk_forgets_lost_standby.md)
- [A procedure in another database emptied a sealed table](skipped_login_truncates_through_other_database.md)
- [`restore --all --to-time` silently omitted a customer whose replacement was renamed](restore_all_omits_renamed_replacement.md)
- [`restore --all --to-time` silently omitted an account that a later restore had created](restore_all_omits_account_without_original.md)
- [`account recover` ignored the archive for a set-aside copy that was only outdated](recover_skips_snapshot_for_outdated_copy.md)
- [`account recover` ignored the archive's snapshot if the witness's log was damaged](recover_skips_snapshot_for_damaged_witness.md)
- [One unacknowledged commit made `account recover` drop the later archived commits](recover_prefers_unacknowledged_tail.md)
- [`account recover` served an abandoned copy, because it was longer than the server's newer one](recover_prefers_longer_abandoned_copy.md)
- [`account recover` chose an abandoned copy if the newest lineage had no commit in the other one](recover_prefers_copy_of_undone_recovery.md)
- [`account recover` omitted the archive if it could list the packs but not read them](recover_omits_unreadable_packs.md)
- [`account recover` ignored a snapshot that a missing pack follows](recover_ignores_snapshot_before_missing_object.md)
- [`account recover` took nothing from an archive with a missing pack](recover_ignores_archive_with_missing_object.md)
- [`account recover` deleted an acknowledged commit that a recovered image had lacked](recover_deletes_commit_after_recovery_of_image.md)
- [A long script stopped if its client disconnected after the first reply](long_script_is_cut_after_disconnect.md)
- [An import applied a binlog event with the settings of another moment](import_misapplies_event_with_other_settings.md)
- [The successor of an owner with a slow disk served from an old image](image_of_slow_owners_successor_loses_commits.md)
- [A login with only global DDL privileges passed an import's check](global_ddl_login_changes_sealed_source.md)
- [A returned standby without space for the archived commits took over, and nobody served](full_predecessor_blocks_archive_takeover.md)
- [An event ran although its definer lacks `EVENT`](event_runs_without_privilege_of_definer.md)
- [An owner on an unconfirmed disk committed alone after its standby failed](unconfirmed_disk_commits_alone_after_standby_loss.md)
- [A skipped login emptied a sealed table through a procedure](skipped_login_truncates_through_procedure.md)
- [`account recover` deleted the commit for which a copy was set aside](recover_deletes_last_commit_of_set_aside_copy.md)
- [A witness started after a gap that the owner could not read, although commits on one disk were forbidden](witness_starts_after_unreadable_gap.md)
- [A suspended machine kept its lease, and served beside its clone](suspended_original_serves_beside_its_clone.md)
- [An account that was set to one copy lacked the protections of a server with one copy](single_copy_account_lacks_protections.md)
- [`restore --all --to-time` marked a live, renamed account as lost](restore_to_time_supersedes_renamed_live_account.md)
- [A restore brought back the default `autocommit = 0`](restore_revives_refused_defaults.md)
- [`account recover` deleted commits that had completed through a replaced member](recover_discards_commits_of_replaced_member.md)
- [`account recover` discarded commits that the archive had](recover_discards_archived_commits.md)
- [An image from during a delayed write of the directory served without the last commits](image_after_delayed_takeover.md)
- [`account recover` ignored the archive if the recorded witness was gone too](recovery_ignores_archive_if_witness_is_gone.md)
- [After a released log, commits were still acknowledged after a gap in the second copy](commits_are_acknowledged_after_a_gap_behind_a_released_log.md)
- [A damaged archive object made `account recover` discard commits that it had already fetched](damaged_archive_truncates_recovered_copy.md)
- [A snapshot's restore repeats an event if the original account is dropped](snapshot_restore_after_drop_repeats_event.md)
- [`account recover` dropped the commits that the archive held in place of a released log](recovery_ignores_archive_after_released_log.md)
- [Commits were acknowledged after a gap in the second copy, although commits on one disk were forbidden](commits_are_acknowledged_after_a_gap.md)
- [After a draining witness pauses or restarts, the account commits on one disk](returned_draining_witness_is_not_named_again.md)
- [A resumed session got its OK before a second disk had the commit](resumed_session_learns_of_commit_on_one_disk.md)
- [`remove-server` accepted the only other full copy of an account](remove_server_forgets_predecessor.md)
- [A full witness log is deleted although no other member has its commits](full_witness_log_is_deleted.md)
- [`remove-server` accepted a stopped server whose witness log was still needed](remove_server_forgets_needed_witness.md)
- [A drain of a witness without a successor makes the account commit on one disk](drain_of_witness_makes_account_commit_alone.md)
- [A witness with a damaged log goes on acknowledging commits](witness_with_damaged_log_keeps_acknowledging.md)
- [A start deleted a WAL below `shared/`](wal_directory_inside_shared_deletes_wal.md)
- [An `UPDATE` with a derived table ran no trigger](update_with_derived_table_skips_triggers.md)
- [The undrop of an idle account was not archived](undropped_idle_account_is_restored_as_dropped.md)
- [Two recent disk images serve without the third copy's later commits](two_recent_images_outvote_intact_third_copy.md)
- [A table's restore let a running event delete the rows again](table_restore_lets_running_event_delete_rows_again.md)
- [A table's first use after an upgrade overwrote correct generated values](table_migration_overwrites_correct_stored_values.md)
- [The source's events kept writing after an interrupted switch](source_event_writes_after_interrupted_switch.md)
- [A skipped login could truncate a sealed table](skipped_login_truncates_sealed_table.md)
- [A short pause of the witness erases its log](short_pause_of_witness_erases_its_log.md)
- [A session in a routine of another definer survived an import's switch](session_in_definer_routine_survives_import.md)
- [A `SERIALIZABLE` function in an autocommit `SELECT` lost updates](serializable_function_loses_updates.md)
- [A returning server's retired copy displaced an intact standby](returned_copy_displaces_intact_standby.md)
- [A restore let an event delete the same rows again](restore_repeats_event_that_deleted_rows.md)
- [`restore --all` succeeded without the commits of a missing last object](restore_all_hides_missing_last_segment.md)
- [`restore --all` preferred a lost account to its successor, and revived it after a purge](restore_all_confuses_lost_account_and_successor.md)
- [A restart acknowledges a waiting commit on one disk](restart_acknowledges_commit_on_one_disk.md)
- [A recovery keeps unacknowledged commits, and drops the witness's](recovery_keeps_diverged_tail_over_witness_log.md)
- [`directory rebuild` did not see the witnesses of the other release](rebuild_ignores_witness_of_other_release.md)
- [A subquery in a procedure's `SET` or `IF` took no lock](procedure_subquery_takes_no_lock.md)
- [A failed move or a new copy makes the record forget the predecessor](predecessor_is_forgotten_with_its_candidate.md)
- [Commits in a former owner's packs were not found, and then deleted](packed_commits_are_lost_after_discard_and_moves.md)
- [`log discard` removed commits before their upload](log_discard_cuts_off_archived_history.md)
- [An import sealed another server that it had not copied](import_takes_other_source_for_finished_one.md)
- [An import started events that never ran at the source](import_starts_dormant_events.md)
- [An import left out views that call stored functions](import_omits_valid_views_that_call_functions.md)
- [An import missed a statement that wrote through another database's objects](import_misses_write_through_other_database.md)
- [An import missed writes within `CREATE TABLE … SELECT` and `ANALYZE UPDATE`](import_misses_write_inside_create_select.md)
- [An import lost the writes that followed `RESET MASTER`](import_loses_writes_after_reset_master.md)
- [An import lost a password change during the switch](import_loses_password_changed_during_switch.md)
- [A failed `REPLACE` under a handler deleted the row](handled_replace_deletes_row.md)
- [The greeting contradicted an account's `autocommit` and `NO_BACKSLASH_ESCAPES`](greeting_ignores_account_defaults.md)
- [A function on a MyISAM table issued duplicate numbers](function_on_myisam_table_issues_duplicates.md)
- [An erasure discarded the standby's unarchived commits](erasure_on_standby_discards_unarchived_commits.md)
- [`drain` ended while the server had the only second copy of commits](drained_witness_takes_only_second_copy_away.md)
- [`DELETE … LIMIT` ran no trigger on a table with cascades](delete_with_limit_skips_triggers.md)
- [A gateway acknowledged a query that never ran](deferred_last_statement_replaces_next_query.md)
- [A call was rolled back if its client disconnected after the first result](call_is_rolled_back_after_its_first_result.md)
- [A damaged pack was deleted although nothing had replaced its commits](archive_status_clears_damage_of_former_owners_pack.md)
- [The archive's lag stayed low for a new account while an upload hung](new_account_hides_archive_lag.md)
- [A takeover from the archive lost the history just before its snapshot](archive_takeover_leaves_gap_in_history.md)
- [A rebuild of the directory dropped a witness that had more commits than the owner](rebuild_drops_longer_witness_log.md)
- [A `SELECT` that needs no row could start the snapshot at another statement than in MariaDB](impossible_where_takes_snapshot.md)
- [An owner from a recent disk image served without the commits of a silent witness](restarted_owner_ignores_silent_witness.md)
- [An owner committed alone although it reached a server for a witness](returned_server_is_no_witness.md)
- [`restore --all` did not notice that an account's newest object was lost](restore_ignores_lost_newest_objects.md)
- [An undrop soon after the drop did not reach the archive](undrop_is_not_archived.md)
- [`account drop` deleted all data at once](account_drop_is_final.md)
- [A change of type rounded values silently](alter_text_to_integer_drops_fractions.md)
- [Bytes beside a UTF-8 column became question marks](binary_operand_becomes_question_mark.md)
- [`bit_column = x'31'` matched the row that holds 1](bit_bytes_of_digits_match_other_row.md)
- [After a restore of etcd with a raised revision, an existing name could be created again](bumped_etcd_restore_frees_account_names.md)
- [A restore with a raised revision went unnoticed if the backup had every server's latest registration](bumped_etcd_restore_hides_latest_record.md)
- ['20240131T120000Z' was read as the zero date](compact_datetime_with_suffix_becomes_zero_date.md)
- [Of two snapshots to one path, both succeeded and one was lost](concurrent_snapshot_replaces_backup.md)
- [A crashed owner's copy is deleted although the recovered owner lacks its last commit](crashed_owners_last_commit_escapes_divergence_check.md)
- [`CREATE OR REPLACE TABLE t LIKE t` emptied the table](create_or_replace_like_itself_empties_table.md)
- [A cut-off one-copy server that is replaced at its own address keeps acknowledging commits](cut_off_server_replaced_at_own_address_loses_commits.md)
- [The remedy for a damaged change log left no usable backup](damaged_log_remedy_leaves_no_usable_backup.md)
- [One damaged byte in the MANIFEST of an open account silently lost rows](damaged_manifest_of_open_account_loses_rows.md)
- [The remedy for a damaged table file lost commits that the change logs held](damaged_table_file_remedy_loses_logged_commits.md)
- [A denied `Status` call hid a restore of etcd](denied_status_call_hides_etcd_restore.md)
- [A rebuild preferred a takeover that was written to a restored etcd](rebuild_prefers_takeover_in_restored_etcd.md)
- [`account discard` deleted two accounts of one name](discard_deletes_both_accounts_of_one_name.md)
- [An image of a hung server's disk started beside it, and both acknowledged commits](disk_image_at_new_address_gives_two_owners.md)
- [An account with two copies lost its history with the disk of a third server](disk_replacements_lose_unfetched_history.md)
- [A dropped undecided account kept serving beside its successor](dropped_undecided_account_keeps_serving.md)
- [After a restore of etcd, the source of a move served again if both servers had crashed](etcd_restore_after_crash_of_both_servers.md)
- [After two moves and a restore of etcd, the first owner served again](etcd_restore_after_two_moves_gives_two_owners.md)
- [After a restore of etcd, the source of a finished move served again](etcd_restore_gives_two_owners.md)
- [A failed MANIFEST sync followed by a crash silently lost rows](failed_manifest_sync_then_crash_loses_rows.md)
- [A failed snapshot corrupted the backup that another command had published](failed_snapshot_corrupts_published_backup.md)
- [A hung one-copy server that is replaced at its own address acknowledges commits that are lost](hung_server_replaced_at_own_address_loses_commits.md)
- [Inserts overwrote rows that an in-place restore had brought back](in_place_restore_lets_inserts_overwrite_rows.md)
- [A strict `UPDATE` with `FROM_BASE64` replaced invalid input with NULL](invalid_base64_overwrites_value_with_null.md)
- [An emoji on a utf8mb3 connection matched question marks](invalid_search_text_matches_question_marks.md)
- [`JSON_EQUALS` equated different 64-bit ids](json_equals_rounds_large_integers.md)
- [With one copy, damage to the WAL's last group silently dropped commits](known_damaged_last_wal_group_drops_commit.md)
- [`LIKE` with one emoji matched every emoji](like_matches_any_emoji.md)
- [An open account became empty when its CURRENT file disappeared](missing_current_file_empties_open_account.md)
- [A server started without its newest WAL segment and lost its commits](missing_last_wal_segment_is_not_detected.md)
- [A mistyped clause made DELETE remove every row](mistyped_clause_deletes_every_row.md)
- [A move hid a deadlock's rollback, and COMMIT stored half a transaction](move_hides_deadlock_rollback.md)
- [A multi-table DELETE removed rows from another database's table](multi_table_delete_picks_other_databases_table.md)
- [A multi-table UPDATE skipped or misplaced assignments after a cascade](multi_table_update_loses_assignments_of_moved_rows.md)
- [A quarantined account refused the snapshot that it was restored from](quarantined_restored_account_refuses_its_snapshot.md)
- [A locking hash join lost matches under `READ COMMITTED`](read_committed_join_deletes_matched_rows.md)
- [A rebuild replaced a running owner by a candidate](rebuild_chooses_unpublished_candidate.md)
- [A rebuild without the owner's volume led to the deletion of the newest copy](rebuild_deletes_newest_copy_on_unmounted_volume.md)
- [A rebuild without some servers freed the names of their accounts](rebuild_gives_name_to_newer_account.md)
- [An owner that was cut off during `account recover` served for ever](recovery_leaves_cut_off_owner_serving.md)
- [A regular expression did not match a long value](regexp_heap_limit_misses_matches.md)
- [A removed standby took over in a restored snapshot of etcd](removed_standby_takes_over_in_restored_etcd.md)
- [`DROP TABLE t, t` dropped a temporary table and the table that it hid](repeated_name_in_drop_table_drops_hidden_table.md)
- [A replaced owner took its successor's record for its own, and acknowledged commits](replaced_owner_adopts_record_of_its_successor.md)
- [A replaced standby acknowledged commits that its replacement lacked](replaced_standby_acknowledges_commits.md)
- [A replaced standby's acknowledgements counted for its successor](replaced_standby_is_published_for_its_successor.md)
- [A replaced standby registered again and took over with an old copy](replaced_standby_registers_again_and_takes_over.md)
- [A replayed DELETE removed another client's committed row](replay_deletes_row_committed_later.md)
- [A replay locked another row, and overwrote a committed update](replay_locks_other_row_and_loses_update.md)
- [A commit without changes was replayed, and undid a later update](replay_of_commit_without_changes_loses_update.md)
- [A failed commit was replayed, and overwrote a later update](replay_of_failed_commit_loses_update.md)
- [A deadlock victim was replayed, and overwrote a later update](replay_revives_deadlock_victim_and_loses_update.md)
- [`restore` could not replay intact change logs if the last copy's logins were damaged](restore_fails_on_damaged_login_block.md)
- [A write was acknowledged with the reply of an earlier one](resume_on_replaced_server_acknowledges_unexecuted_write.md)
- [A diverged copy that returned after retention was not set aside](retention_lets_diverged_copy_be_deleted.md)
- [Updates that a `FOR UPDATE` lock on another row guarded were lost](row_lock_released_before_commit_is_visible.md)
- [A self-join UPDATE dropped assignments to a row whose key it changed](self_join_update_drops_assignment.md)
- [An account that was set aside kept accepting writes under its former name](set_aside_account_keeps_serving.md)
- [A repeated SET GLOBAL was applied twice](set_global_is_applied_twice.md)
- [`snapshot create` wrote a backup that could not be restored](snapshot_of_damaged_file_is_unrestorable.md)
- [Losing a move's source just after the switch lost the change logs](source_loss_after_switch_loses_history.md)
- [Retention on a move's source removed history that the new owner lacked](source_retention_removes_unfetched_history.md)
- [After a restore of etcd, the source of a move served again if its standby started first](standby_confirms_restored_record_for_former_owner.md)
- [A drain put both copies of an account on mount points without their volumes](start_without_volume_hides_moved_account.md)
- [An account's only copy could come to lie under an unmounted mount point](unconfirmed_disk_gets_only_copy.md)
- [A write used a subquery result from before its row lock](uncorrelated_subquery_runs_before_row_lock.md)
- [A multi-row upsert with id = VALUES(id) overwrote its own rows](upsert_reuses_generated_id_and_loses_rows.md)
- [An upsert from a query overwrote a value with 0](upsert_select_overwrites_value_with_zero.md)
- [`verify --snapshot` accepted a backup that `restore` refused](verify_accepts_unrestorable_snapshot.md)
- [A view confused tables of one name in two databases](view_drops_database_qualifier.md)
- [Setting `storage.wal_directory` to the directory of the WAL deleted the WAL](wal_directory_inside_old_wal_deletes_wal.md)
- [A `YEAR` column was less than a date in the same year](year_column_is_less_than_date_in_that_year.md)

## Fixed: wrong answers

- [A repeated `COMMIT` succeeded without its rows after `KILL QUERY`](killed_commit_rolls_back.md)
- [A statement failed on a definition that another session had locked](statement_sees_definition_under_lock_tables.md)
- [A function's skipped subquery starts the transaction's snapshot](skipped_subquery_in_function_starts_snapshot.md)
- [`SELECT … INTO` of an ordered join fails where MariaDB warns](select_into_of_ordered_join_fails.md)
- [`restore --all` skipped an existing account that moved during the command](restore_all_skips_moved_account.md)
- [`restore --all --to-time` dated a drop or undrop by its upload](restore_all_dates_drop_by_its_upload.md)
- [The replay of an interrupted MyISAM read starts the InnoDB snapshot](replayed_myisam_timeout_starts_snapshot.md)
- [A prepared `CALL` hid its later results and errors from Connector/C](prepared_call_hides_later_results.md)
- [A read of a MyISAM table fixes the isolation level](myisam_read_fixes_isolation_level.md)
- [An import ignored settings that change results](import_ignores_source_settings.md)
- [An import dropped a login's second password](import_drops_second_authentication_method.md)
- [An import changes a virtual column that reads malformed JSON](import_changes_virtual_value_of_malformed_json.md)
- [`import --cancel` reported a writable source that was still sealed](import_cancel_leaves_source_sealed_after_restore.md)
- [After `import --cancel`, an event reads another `@@collation_database` at the source](cancelled_import_changes_event_result.md)
- [An import doubled the backslashes of a comment](import_doubles_backslashes_in_comments.md)
- [A move from release 0.4.0 ends a dump's snapshot of MyISAM tables](upgrade_move_makes_myisam_dump_inconsistent.md)
- [`CONCAT` in `SELECT … INTO` reads an earlier target's new value](select_into_concat_reads_new_target_value.md)
- [A `DETERMINISTIC` function reads a user variable before a derived table assigns it](view_function_reads_previous_user_variable.md)
- [`INSERT … SELECT … ON DUPLICATE KEY UPDATE` misses error 1364](upsert_from_select_misses_omitted_column.md)
- [A later assignment reads an invalid NULL as the implicit default](update_replaces_null_despite_insert_trigger.md)
- [`TYPE OF` ignores privileges and temporary tables](type_of_ignores_privileges_and_temporary_tables.md)
- [A `BEFORE INSERT` trigger changes the value of an omitted `TIMESTAMP`](trigger_changes_omitted_timestamp.md)
- [Without autocommit, creating or dropping a temporary table started a transaction](temporary_definition_starts_transaction.md)
- [Generated columns and default expressions ignored `div_precision_increment`](table_expressions_ignore_div_precision_increment.md)
- [`status` reported an `archive_gap` although the archive had all commits](status_shows_false_archive_gap.md)
- [An update that spanned a drop or undrop archived the former name last](stale_update_archives_former_name.md)
- [`FIND_IN_SET` of a `SET` variable, and `LAG` with a NULL distance](set_variable_and_null_distance.md)
- [`SET STATEMENT last_insert_id` outlasts its statement](set_statement_keeps_last_insert_id.md)
- [`SET SESSION TRANSACTION` leaves an earlier `SET TRANSACTION` in force](session_isolation_does_not_replace_pending_one.md)
- [`SELECT ... INTO` reads an earlier target's old value](select_into_reads_variables_before_assignment.md)
- [`SELECT … INTO` ignores strict mode in its expressions](select_into_ignores_strict_mode.md)
- [`ROW_COUNT()` after a nested `CALL` counts only its last statement](row_count_after_nested_call.md)
- [The `--to-time` that one damaged account needs revived other, dropped accounts](restore_all_to_time_undoes_later_drop.md)
- [After the purge of a lost account, a restore to before the loss omitted the customer silently](restore_all_omits_successor_after_advised_purge.md)
- [`restore --all --to-time` stopped at a commit of a wrong clock](restore_all_ignores_clock_step.md)
- [A replay assigns a system variable another value](replay_changes_session_variable.md)
- [A repeated restore of a lost account omits it unless it has `--to-time`](repeated_restore_of_lost_account_misses_latest_state.md)
- [A `VIRTUAL` column of a `TIMESTAMP` compared as an expression](recomputed_virtual_column_is_no_column.md)
- [A program's variable is not typed as a constant](program_variable_is_not_typed_as_constant.md)
- [A transaction reads a MyISAM table at its snapshot](procedure_reads_stale_myisam_counter.md)
- [MySQL's built-in functions hide stored functions](mysql_builtin_hides_stored_function.md)
- [A read of a MyISAM table starts the snapshot of InnoDB tables](myisam_read_starts_innodb_snapshot.md)
- [Every integer of `information_schema` and `SHOW` was a `BIGINT UNSIGNED`](metadata_integers_are_unsigned.md)
- [An import ran `--on-switch` for another source](import_runs_switch_command_for_other_source.md)
- [An import misreads the event names and comments of a `latin1` client](import_misreads_latin1_event_names_and_comments.md)
- [An import ignored `--skip-character-set-client-handshake`](import_ignores_skipped_charset_handshake.md)
- [An import's fence replaces an event's database collation](import_fence_replaces_database_collation_of_event.md)
- [`EXECUTE … USING` dropped an argument's collation](execute_drops_collation_of_argument.md)
- [An event's interval in hours ignores daylight saving time](event_interval_shifts_with_daylight_saving.md)
- [`DEFAULT` read NULL from a column whose default is a constant expression](default_reads_null_for_constant_expression.md)
- [`DELETE … WHERE indexed_datetime = TRIM(' ')` deleted the rows with the zero date](computed_invalid_text_matches_zero_date.md)
- [A damaged manifest makes `restore --all --to-time` restore a live account as dropped](damaged_undrop_manifest_restores_account_as_dropped.md)
- [A repeated `account recover` printed "Loss: none"](repeated_recovery_reports_no_loss.md)
- [`archive status` reported a false gap after `log discard`](repeated_discard_reports_false_archive_gap.md)
- [`OPEN` reset `ROW_COUNT()`](open_cursor_resets_row_count.md)
- [A function's result in a materialized view lost its collation](materialized_function_column_loses_its_collation.md)
- [Default expressions stored other values than in MariaDB](default_expression_siblings_differ.md)
- [A continued result mixed two signatures of a function](continued_result_mixes_two_function_signatures.md)
- [Variables and function results lost their `ZEROFILL` padding](zerofill_is_dropped_in_programs.md)
- [`verify` reported a mismatch when archived objects expired under it](verify_reports_mismatch_during_archive_expiry.md)
- [`verify` reported that intact change logs end early](verify_overtakes_applied_mark.md)
- [After an upgrade, searches missed `sjis` rows with a backslash](upgrade_hides_sjis_rows_with_backslash.md)
- [`UPDATE IGNORE` ran no AFTER trigger for a row that a key rejected](update_ignore_skips_after_trigger.md)
- [`OLD` had a virtual column's value in its writer's time zone](trigger_reads_virtual_column_of_another_time_zone.md)
- [A trigger left `foreign_key_checks` off](trigger_leaves_foreign_key_checks_off.md)
- [One statement used two versions of a function](statement_mixes_two_versions_of_function.md)
- [`SET NAMES` in a procedure changed its caller's character set](set_names_in_procedure_changes_callers_character_set.md)
- [`restore --all --to-time` used a name that the account got later](restore_all_to_time_uses_later_name.md)
- [A replayed transaction read another table after a `RENAME` swap](replayed_transaction_reads_half_filled_table_after_swap.md)
- [A recurring event ran twice for one time at an import](recurring_event_runs_twice_at_import.md)
- [Preparing a `SET STATEMENT` changed `LAST_INSERT_ID()`](prepare_applies_last_insert_id_of_set_statement.md)
- [`OPEN` did not set `FOUND_ROWS()`](open_cursor_leaves_found_rows_stale.md)
- [A `JSON` variable was nested as a document](json_variable_is_nested_as_document.md)
- [An import cut `FLOAT` defaults to six digits](import_rounds_float_defaults.md)
- [An import recomputed `STORED` columns in UTC](import_recomputes_stored_column_in_utc.md)
- [An imported program lost the privileges of a definer at another host](import_loses_privileges_of_definer_at_other_host.md)
- [An import ignored grants to `PUBLIC`](import_ignores_grants_to_public.md)
- [An import ignored the source's `init_connect`](import_ignores_forced_client_character_set.md)
- [An import's fence damaged the text of a latin1 event](import_fence_corrupts_event_text.md)
- [An import disabled an event that ran at the source](import_disables_running_event.md)
- [An import changed the collation of routines' variables](import_changes_character_set_of_routine_variables.md)
- [A stored function's collation overrode a column's](function_result_overrides_column_collation.md)
- [A one-time event ran on both sides of an import](event_runs_on_both_sides_of_import.md)
- [A continued result read another table after a `RENAME` swap](continued_result_reads_half_filled_table_after_swap.md)
- [A clone kept a qualifier that followed a slash](clone_keeps_qualifier_after_slash.md)
- [A `BEFORE INSERT` trigger read 0 instead of NULL](before_insert_trigger_reads_zero_for_null.md)
- [A `BEFORE INSERT` trigger made a default expression NULL](before_insert_trigger_makes_default_expression_null.md)
- [The archive's lag restarted at each change of owner](archive_lag_restarts_at_change_of_owner.md)
- [`ALTER EVENT` removed the end time](alter_event_schedule_drops_end_time.md)
- [An account from `restore --all` did not know its origin](account_from_archive_has_no_origin.md)
- [A swap whose gateway was silent for 350 ms succeeded after writes had overtaken it](silent_swap_succeeds_after_writes.md)
- [Preparing `SET STATEMENT`, `SET`, `DO` or `FLUSH` did not resolve its tables](preparation_skips_nested_queries.md)
- [`ADD COLUMN` stored zero dates under `NO_ZERO_DATE`](added_column_stores_forbidden_zero_date.md)
- [`ADDTIME` added at most 838 hours](addtime_clamps_long_interval.md)
- [`ALTER IGNORE TABLE` deleted referenced rows](alter_ignore_deletes_referenced_parents.md)
- [ALTER TABLE ... COLLATE DEFAULT alone did nothing](alter_table_collate_default_does_nothing.md)
- [An assignment read the new value of a time-dependent `VIRTUAL` column](assignment_reads_new_value_of_virtual_column.md)
- [A column declared `AUTO_INCREMENT NULL` was `NOT NULL`](auto_increment_null_is_not_nullable.md)
- [`AVG` of exact numbers lost digits in further arithmetic](average_loses_digits_as_double.md)
- [`BETWEEN` of numbers and text chose another precision than MariaDB](between_combines_types_pairwise.md)
- [A binary `ENUM` ignored trailing spaces](binary_enum_ignores_trailing_space.md)
- [A `BIT` column was copied to text as control bytes](bit_column_converts_to_raw_bytes.md)
- [A `BIT(1)` column did not match `'1'` under `SET NAMES binary`](bit_column_misses_binary_digits.md)
- [An unindexed `BIT(8)` column compared with `_binary'1'` matched 49](bit_column_reads_fitting_digits_as_bytes.md)
- [Strict mode accepted ON UPDATE CASCADE from a nullable column into a NOT NULL one](cascade_into_not_null_is_accepted.md)
- [A cascade stored a value that the child's type cannot hold](cascade_stores_unconverted_value.md)
- [A cascade deleted rows that MariaDB protects, or was refused where MariaDB runs it](cascades_run_in_other_order.md)
- [`UPPER` and `LOWER` left newer letters unchanged](case_conversion_ignores_collation_version.md)
- [After COM_CHANGE_USER, an old handle ran a new statement](change_user_reuses_statement_ids.md)
- [`CHECKSUM TABLE` ignored the transaction and table locks](checksum_table_ignores_transaction.md)
- [A waiting child insert deadlocked with the holder of its parent's lock](child_insert_deadlocks_with_parents_lock_holder.md)
- [`ADDTIME` had other digits and limits than in MariaDB](clamped_time_text_lacks_fraction.md)
- [Result columns reported the scale 39, and a fourfold `TEXT` length](column_metadata_differs.md)
- [`COMMIT AND CHAIN` kept table locks](commit_and_chain_keeps_table_locks.md)
- [A committed write got error 1053](committed_write_gets_error_1053.md)
- [A grouped sum of `DOUBLE(M,D)` lost its trailing zeros in a `TEXT` column](computed_double_loses_scale_in_text_column.md)
- [Concurrent `account limits` commands overwrote each other](concurrent_limit_changes_are_lost.md)
- [`IF(c, 0x01, 0x02)` was 0 as a number](conditional_hex_literal_is_read_as_zero.md)
- [A constant default ignored its session's collation](constant_default_ignores_session_collation.md)
- [An emoji from a subquery without a table became `?`](constant_subquery_emoji_becomes_question_mark.md)
- [CONVERT TO CHARACTER SET DEFAULT did nothing](convert_to_default_character_set_does_nothing.md)
- [`CONVERT TO CHARACTER SET` left `JSON` columns unchanged](convert_to_skips_json_columns.md)
- [Date functions of `GREATEST` of zero `TIMESTAMP`s gave `NULL`](convert_tz_skips_zero_date_in_ifnull.md)
- [`CREATE TABLE … SELECT` made a `DECIMAL` of 81 digits](create_table_select_exceeds_decimal_precision.md)
- [`CREATE TABLE … SELECT` stored the nil UUID for NULL](create_table_select_stores_nil_uuid.md)
- [`CREATE TABLE … SELECT` stored values in the wrong columns](create_table_select_swaps_columns_behind_alter.md)
- [Defaults were printed with other function names than in MariaDB](current_date_default_has_other_text.md)
- [Time functions misread the date that `DATE_ADD` returns](date_add_result_is_read_as_time.md)
- [`DATE_FORMAT` with a NULL locale was NULL](date_format_with_null_locale_is_null.md)
- [`DATE_FORMAT` wrapped a duration at 24 hours](date_format_wraps_duration.md)
- [A date's year was read as minutes and seconds](date_text_is_read_as_minutes.md)
- [`ALTER TABLE` truncated a fraction to an `ENUM` or `SET`](decimal_altered_to_enum_picks_other_member.md)
- [`CREATE DATABASE … CHARACTER SET DEFAULT` took the server's collation](default_character_set_keeps_server_collation.md)
- [A default could not read a later column whose default is a constant expression](default_reading_later_constant_default_is_refused.md)
- [A `DELETE` removed rows that its own cascade had made no longer match](delete_filters_rows_from_before_its_cascade.md)
- [`DELETE … LIMIT` deleted too few rows under a cascade into its own table](delete_limit_counts_cascaded_rows.md)
- [A derived table's literals overrode a column's collation](derived_literal_has_implicit_collation.md)
- [A derived table's RANDOM_BYTES() changed at each use](derived_random_bytes_changes_at_each_use.md)
- [`IS NULL` missed the zero dates of a derived table in an outer join](derived_zero_date_is_not_null.md)
- [DESCRIBE listed the columns of a broken view](describe_succeeds_on_broken_view.md)
- [A time from `DOUBLE` seconds could be a microsecond later than MariaDB's](double_seconds_differ_by_a_microsecond.md)
- [Dropped temporary tables filled the transaction size limit](dropped_temporary_tables_are_never_freed.md)
- [Valid logins got error 1045 on an emptied etcd](emptied_etcd_denies_valid_logins.md)
- [`LIKE … ESCAPE ''` kept the backslash on a `latin1` connection](empty_escape_keeps_backslash.md)
- [SET autocommit = 1, autocommit = 0 did not commit](enabling_and_disabling_autocommit_does_not_commit.md)
- [A join of equally named tables mixed or omitted their columns](equal_table_names_in_two_databases_mix_columns.md)
- [A move and a failover gave error 1213 for a transaction that DDL had committed](error_1213_after_implicit_commit.md)
- [A committed transaction got error 1213, so its retry wrote twice](error_1213_for_committed_transaction.md)
- [Escalated locks hid a table's other rows from `SKIP LOCKED`](escalation_hides_rows_from_skip_locked.md)
- [`EXECUTE … USING` lost the type `UUID` and the digits of a time](execute_parameter_loses_type.md)
- [`EXTRACT(DAY_SECOND FROM '101')` was 101](extract_reads_digits_as_interval.md)
- [Error 1213 left a transaction open if the receipt of an abort failed](failed_abort_receipt_keeps_writes.md)
- [A cursor returned a wrong value after a failed write to its file](failed_cursor_write_back_returns_wrong_value.md)
- [A lone `SELECT` could get error 1213 beside `RENAME TABLE`](first_statement_deadlocks_with_schema_change.md)
- [`BETWEEN` and `IN` rounded a `FLOAT(M,D)`](fixed_float_is_rounded_in_between.md)
- [A `FLOAT` copied to `VARCHAR` lost digits](float_copied_to_varchar_loses_digits.md)
- [`log show --follow` omits new commits after `account recover`](follower_skips_commits_after_recovery.md)
- [`FOR UPDATE` also locked the rows of derived tables](for_update_locks_derived_table.md)
- [A foreign key between two character sets was not enforced](foreign_key_charset_change_breaks_constraint.md)
- [FOUND_ROWS() ignored INSERT ... SELECT](found_rows_ignores_insert_select.md)
- [A generated column read the AUTO_INCREMENT id as 0](generated_column_reads_auto_increment_as_zero.md)
- [A generated column could read one that was computed later](generated_column_reads_later_generated_column.md)
- [A table's expressions followed the writer's session](generated_column_uses_writers_character_set.md)
- [After a larger increment, the next id differed from MariaDB](generated_ids_have_other_gaps.md)
- [`GROUP BY TRUE` made one group](group_by_true_is_constant.md)
- [A `GROUP_CONCAT` separator became '?' for a `latin1` client](group_concat_separator_follows_reader_charset.md)
- [An upsert with `IGNORE` reported success and changed no row](ignored_upsert_loses_update_after_key_release.md)
- [A clone with the advertised address of a running server took its name](image_with_same_advertised_address_stops_server.md)
- [An in-place restore issued `AUTO_INCREMENT` values again](in_place_restore_lowers_auto_increment.md)
- [A `BIT` column compared with bytes matched the rows that hold 0](indexed_bit_column_matches_other_row.md)
- [`INET6_NTOA` did not abbreviate a single zero group](inet6_ntoa_keeps_single_zero_group.md)
- [A constant lookup in INSERT ... VALUES saw the earlier rows](insert_constant_subquery_sees_earlier_rows.md)
- [Another session's row got an id among those of an `INSERT … SELECT`](insert_select_ids_are_not_consecutive.md)
- [INSERT ... SELECT with VALUES copied its own rows](insert_select_with_values_copies_its_own_rows.md)
- [An insert through a view exposed a hidden id](insert_through_view_changes_last_insert_id.md)
- [A catalog-only ALTER TABLE left a generated column stale](instant_alter_leaves_generated_column_stale.md)
- [An invalid byte also replaced later `gbk` characters](invalid_byte_replaces_unmapped_gbk_character.md)
- [Connector/J misses `USE` and `SET auto_increment_increment`](jdbc_misses_session_changes.md)
- [A joined UPDATE evaluated an assignment for every match](joined_update_evaluates_assignment_per_match.md)
- [`JSON_ARRAY_INSERT` inserted one element too early at `$[last]`](json_array_insert_from_end_is_off_by_one.md)
- [`NOT JSON_CONTAINS` missed documents without the path](json_contains_missing_path_is_null.md)
- [`MAX` of a condition was a number in JSON](json_of_max_condition_is_number.md)
- [JSON functions compared a `latin1` or `utf8mb3` column's text under another collation](json_result_loses_column_collation.md)
- [JSON functions returned `utf8mb4` for a `latin1` document](json_results_keep_utf8mb4.md)
- [`JSON_SEARCH` missed escaped strings](json_search_misses_escaped_strings.md)
- [`JSON_TYPE(body) = 'object'` was false in a `utf8mb4_bin` table](json_type_check_rejects_rows_in_bin_table.md)
- [`LOCATE` and `STRCMP` of `JSON_TYPE` ignored a binary collation](json_type_collation_ignores_operand_order.md)
- [JSON paths ignored later occurrences of a key](json_value_picks_other_match.md)
- [During a move, KILL missed its victim or had no effect](kill_is_lost_in_cutover.md)
- [`KILL` gave error 1094 for a live connection behind a silent gateway](kill_misses_unreachable_connection.md)
- [A killed statement ran again after a failover and committed](kill_query_is_lost_in_failover.md)
- [A later `KILL QUERY` revived a connection for which `KILL` gave error 1094](kill_query_revives_connection_reported_unknown.md)
- [A killed `COMMIT` left its transaction open](killed_commit_leaves_transaction_open.md)
- [A killed transaction was replayed and committed](killed_transaction_is_replayed_and_commits.md)
- [Writes overtook a table swap that waited behind `LOCK TABLES`](later_writes_overtake_waiting_rename.md)
- [Literals beside a `latin1` column became question marks](latin1_mix_returns_question_marks.md)
- [A latin1 statement made JSON output invalid](latin1_statement_breaks_json_output.md)
- [`LEAST` returned zero for an invalid time](least_returns_invalid_temporal_as_zero.md)
- [`LIKE` escaped with a backslash under `NO_BACKSLASH_ESCAPES`](like_ignores_no_backslash_escapes.md)
- [Two large imports into one table deadlocked](lock_escalation_deadlocks_disjoint_inserts.md)
- [After a lock wait, a transaction did not see the previous holder's commit](lock_wait_misses_holders_commit.md)
- [A locking read returned the new row beside the old result of its subquery](locking_select_takes_snapshot_before_lock_wait.md)
- [A transaction that had only locked rows committed on a replaced owner](locking_transaction_commits_on_replaced_owner.md)
- [The change log of a rejected disk image could be read](log_is_exported_from_rejected_disk_image.md)
- [A valid login got error 1045 at the moment when a rebuild ended](login_is_denied_as_rebuild_ends.md)
- [A hexadecimal literal of over 8 bytes wrapped around in a numeric column](long_hex_literal_wraps_in_integer_column.md)
- [Connector/J read `MAX` of a `TINYINT(1)` as a Boolean](max_of_tinyint_is_read_as_boolean.md)
- [`status --check` passed for an account that did not serve](missing_history_hides_outage_in_status.md)
- [A move put a foreign id among those of an `INSERT … SELECT`](move_breaks_consecutive_ids.md)
- [A move repeated rows of a streamed result](move_duplicates_result_rows.md)
- [After a move during a schema change, an older snapshot read the table as empty](move_during_ddl_commit_empties_snapshot.md)
- [After a move, writes overtook a waiting `RENAME` or `TRUNCATE`](move_lets_writes_overtake_waiting_rename.md)
- [A move repeated a `GET_LOCK` in `SET`](move_repeats_named_lock_call_in_set.md)
- [A subquery in INSERT ... VALUES missed the earlier rows](multi_row_insert_subquery_misses_earlier_rows.md)
- [Duplicates consumed the ids of MyISAM and Aria tables](myisam_duplicates_exhaust_auto_increment.md)
- [Concurrent `INSERT … SELECT MAX() + 1` on `MyISAM` gave deadlocks and duplicates](myisam_statements_are_not_serialized.md)
- [A negative `TIME` cast to `UNSIGNED` wrapped around](negative_time_wraps_in_unsigned_cast.md)
- [Very long literals and date arithmetic on strings had other digits inside further expressions](nested_extreme_scales_differ.md)
- [Consecutive `SET STATEMENT` clauses all applied](nested_set_statement_applies_outer_clause.md)
- [An account that was created on an emptied etcd made valid logins fail](new_account_on_emptied_etcd_denies_logins.md)
- [An account that is created on a new disk and an emptied etcd makes valid logins fail](new_disk_on_emptied_etcd_starts_new_cluster.md)
- [`CREATE INDEX` or `RENAME TABLE` made older snapshots fail with error 1412](new_index_fails_older_snapshots.md)
- [`NOT IN` between a `UUID` and text missed rows](not_in_with_malformed_uuid_finds_nothing.md)
- [A column altered to `NOT NULL` got zeros instead of its old default](not_null_alteration_ignores_old_default.md)
- [`SET @v = NULL` made a numeric variable text](null_assignment_makes_variable_text.md)
- [A column of NULL literals had another type in views and nested unions](null_column_has_other_type.md)
- [A computed `NULL` kept a variable numeric](null_expression_keeps_variable_numeric.md)
- [A server of f901cce stored wrong values in a table that an upgraded server had defined](old_owner_misreads_new_expressions.md)
- [In a rolling upgrade, a failover gave a transaction a newer snapshot](old_standby_replays_with_newer_snapshot.md)
- [An online index build missed a concurrent commit](online_fulltext_build_misses_commit.md)
- [ORDER BY of an alias reordered variable assignments](order_by_alias_reorders_variable_assignments.md)
- [An integer parameter in ORDER BY or GROUP BY was ignored](order_by_parameter_is_ignored.md)
- [`GROUP_CONCAT` of a `BIT` column with `ORDER BY` gave bytes](ordered_group_concat_of_bit_gives_bytes.md)
- [A binary date or time parameter with a field out of range got error 1210](out_of_range_temporal_parameter_is_refused.md)
- [After rare alterations, a table's indexes were checked in another order than InnoDB's](own_parent_depends_on_index_history.md)
- [A full-text prefix with an apostrophe missed rows](prefix_search_with_apostrophe_misses_rows.md)
- [Preparing `CHECK TABLE` or `SHOW` reports no columns, and preparing DDL keeps old warnings](preparation_omits_columns_and_keeps_warnings.md)
- [A prepared statement ignored the current sql_mode](prepared_statement_ignores_current_sql_mode.md)
- [A prepared statement's literals changed with SET NAMES](prepared_statement_text_changes_character_set.md)
- [A quotient was rounded where MariaDB keeps its digits](quotient_is_rounded_too_early.md)
- [A quotient missed its own value in `IN` and `ALL` subqueries](quotient_misses_all_or_in_subquery.md)
- [Rare conversions differed from MariaDB](rare_conversions_differ_from_mariadb.md)
- [A cascade under `READ COMMITTED` left an orphan](read_committed_cascade_leaves_orphan.md)
- [A table scan under `READ COMMITTED` ran a subquery before its row's lock](read_committed_scan_runs_subquery_before_row_lock.md)
- [A `READ COMMITTED` scan missed a row that was committed while it waited](read_committed_scan_skips_committed_row.md)
- [A `READ COMMITTED` update that read its table through a derived table deadlocked](read_committed_update_locks_derived_table.md)
- [A `READ COMMITTED` update computed its value from before its lock wait](read_committed_update_recomputes_from_old_snapshot.md)
- [A `READ COMMITTED` write with a join or subquery overwrote an acknowledged update](read_committed_write_uses_stale_join_rows.md)
- [A rebuild served an account from a disk image that was known to be old](rebuild_accepts_detected_old_disk_image.md)
- [A table copy changed a generated key and left orphans](recomputed_column_breaks_foreign_key.md)
- [`account recover` failed although it had recovered the account](recover_fails_after_recovering_account.md)
- [`account recover` served an older account of the same name](recover_serves_older_account_of_same_name.md)
- [Renaming a child during its parent's `DELETE` left orphans](renamed_child_escapes_foreign_key.md)
- [CHECK TABLE reported correct JSON columns as stale](repair_quotes_nested_json.md)
- [An in-place restore reissued `AUTO_INCREMENT` values after an earlier restore or a rename across databases](repeated_in_place_restore_lowers_auto_increment.md)
- [REPLACE counted an identical row twice beside a unique BLOB](replace_counts_identical_row_twice.md)
- [A generated column kept the values of a replaced input](replaced_column_leaves_generated_column_stale.md)
- [A foreign key that was added under another name kept the old index name](replaced_foreign_key_keeps_index_name.md)
- [A replaced owner answered from an outdated catalog](replaced_owner_copies_stale_definition.md)
- [Two sessions held one named lock, and neither got an error](replaced_owner_hides_lost_named_lock.md)
- [A replaced owner gave stale reads](replaced_owner_process_confirms_stale_reads.md)
- [A former owner deleted the names of logins that had been created again](replaced_owner_releases_recreated_logins.md)
- [A replay continued after another session had changed a row that it had locked](replay_ignores_used_locks_of_writing_statement.md)
- [A replay continued after another session had held its lock](replay_misses_lock_use_without_commit.md)
- [Two holders of one row lock both committed after a pause of the owner](replay_misses_lost_locks.md)
- [Six unusual forms from MariaDB's tests gave other values](replayed_statements_still_differ.md)
- [Four extreme cases stored other rows or values than MariaDB](replayed_writes_differ_in_extreme_cases.md)
- [`COM_RESET_CONNECTION` during a move left its locks held](reset_during_move_keeps_locks.md)
- [After a restart, a replayed snapshot read a new index as empty](restart_empties_table_in_replayed_snapshot.md)
- [A swap that restarted after a deadlock let later writes reach the retired table](restarted_rename_lets_writes_overtake.md)
- [An in-place restore reissued ids after one `RENAME` swapped tables of two databases](restore_after_swap_across_databases_reissues_ids.md)
- [An in-place restore of a dropped table reissued the id of a rolled-back insert](restore_of_dropped_table_reissues_reserved_id.md)
- [The first login to a closed account with damaged files got error 1053](first_login_to_damaged_closed_account_fails.md)
- [`log discard` left the history on the new owner if the account moved meanwhile](log_discard_misses_new_owner.md)
- [`restore` failed if it was the first to read the damaged tables of its source](restore_that_finds_damage_fails_once.md)
- [`restore --to-time` returned commits that `account recover` had abandoned](restore_to_time_returns_abandoned_history.md)
- [Two results differed where MariaDB's plan avoids a temporary table](results_depend_on_temporary_tables.md)
- [After two recoveries, an INSERT got the reply of an earlier one](resume_on_recovered_copy_repeats_earlier_reply.md)
- [RETURNING gave NULL or 0 for an invalid VIRTUAL value](returning_accepts_invalid_virtual_value.md)
- [Commands for a lost server reached the one that had taken its address](reused_address_hides_dead_server.md)
- [Reusing a unique value hid a row of the snapshot from its index](reused_unique_value_hides_snapshot_row.md)
- [`ROLLBACK` emptied a table from `CREATE TEMPORARY TABLE … SELECT`](rollback_empties_temporary_table_select.md)
- [`HAVING SUM(alias)` of a `ROLLUP` key returned no rows](rollup_having_sum_of_alias_drops_rows.md)
- [ROLLUP repeated a detail row as its subtotal](rollup_keeps_repeated_key.md)
- [`ROUND` of an unsigned `DECIMAL` or `DOUBLE` was signed](round_drops_unsigned.md)
- [A row comparison evaluated a volatile operand repeatedly](row_comparison_repeats_volatile_operand.md)
- [A row was its own parent where InnoDB has not yet indexed it](row_is_its_own_parent_before_it_is_indexed.md)
- [A row that references only itself escaped `RESTRICT`](row_that_references_itself_escapes_restrict.md)
- [`SCHEMATA` found a database in another letter case](schemata_lookup_ignores_case.md)
- [Assigning a column to itself failed on its zero date](self_assignment_rejects_zero_date.md)
- [A row that references itself could not be deleted after `ADD UNIQUE`](self_referencing_root_row_cannot_be_deleted.md)
- [An account had no default time zone or SQL mode](session_default_cannot_be_configured.md)
- [`SET STATEMENT` refused or undid a `SET`](set_statement_refuses_or_discards_set.md)
- [`SET @v = (SELECT …)` read the snapshot, so writing `@v` lost an update](set_with_subquery_reads_old_snapshot.md)
- [`SHOW CREATE` ignored `sql_quote_show_create` and parts of `sql_mode`](show_create_ignores_session_options.md)
- [`SHOW TABLES` ignored `sql_select_limit`](show_ignores_select_limit.md)
- [SHOW WARNINGS reset FOUND_ROWS()](show_warnings_resets_found_rows.md)
- [A `SKIP LOCKED` scan admitted phantom rows](skip_locked_scan_locks_no_gaps.md)
- [`SKIP LOCKED` waited for a transaction with many row locks](skip_locked_waits_for_escalated_lock.md)
- [`ELT`, `FIELD`, `MAKE_SET` and `INTERVAL` evaluated operands that they do not need](skipped_operands_are_evaluated.md)
- [A skipped row's explicit id changed the next generated id](skipped_row_advances_generated_id.md)
- [A snapshot or `log show` during a restart omitted acknowledged commits](snapshot_during_redo_omits_commits.md)
- [A sorted `UPDATE` under `READ COMMITTED` skipped a row whose key was changing](sorted_update_skips_moved_row.md)
- [`status --check` passed after the removal of a server with the only copy of an account](status_check_passes_after_forced_server_removal.md)
- [`status` never listed a damaged owner](status_never_lists_damaged_owner.md)
- [Literals in a table's expressions ignored the table's collation](stored_literals_ignore_table_collation.md)
- [`STR_TO_DATE` made a datetime of a duration with days](str_to_date_drops_days_of_duration.md)
- [Strict mode accepted two kinds of statements that MariaDB refuses](strict_mode_accepts_rare_statements.md)
- [`DELETE … WHERE NOT EXISTS` deleted a parent that had just got a child](subquery_runs_before_row_lock.md)
- [`SUBSTRING_INDEX` matched overlapping delimiters from the left](substring_index_counts_overlaps_from_left.md)
- [`log show --json` printed invalid UTF-8](surrogate_in_row_breaks_log_show_json.md)
- [A swap that closed a cycle of waits let later writes reach the retired table](swap_that_closes_a_cycle_lets_writes_overtake.md)
- [A stored cast lost the binary collation of its session](table_cast_ignores_defining_binary_collation.md)
- [Unrelated alterations changed STORED values, or failed on existing checks](table_copy_recomputes_stored_columns.md)
- [A wait behind `LOCK TABLES` ended at `innodb_lock_wait_timeout`](table_lock_wait_uses_row_lock_timeout.md)
- [Swapping a table with two equal indexes damaged the change log](table_swap_with_duplicate_index_corrupts_change_log.md)
- [Time functions differed for an operand that is shown as NULL or zero](temporal_function_reads_hidden_operand.md)
- [A view with `ALGORITHM=TEMPTABLE` accepted writes](temptable_view_accepts_writes.md)
- [A constant default of a `TEXT` or `BLOB` column followed the defining session](text_default_follows_defining_session.md)
- ['+05:30' was no time](time_with_plus_sign_is_invalid.md)
- [A time zone name in another letter case was unknown](time_zone_names_are_case_sensitive.md)
- [A copied `TIMESTAMP` could be 1970-01-01 00:00:00](timestamp_copy_stores_invalid_epoch.md)
- [A client could not ask whether its connection is encrypted](tls_status_variables_are_missing.md)
- [A suspended account's data changed after account suspend had returned](transaction_commits_after_suspension.md)
- [`TRIM` accepted operands whose collations conflict](trim_accepts_conflicting_collations.md)
- [Rounding the largest double printed uninitialized memory](truncate_to_infinity_reads_stale_stack.md)
- [JSON aggregates were invalid beyond `group_concat_max_len`](truncated_json_aggregate_is_invalid_json.md)
- [`mysql_warning_count()` is 0 after an unbuffered fetch](unbuffered_fetch_misses_warning_count.md)
- [An upsert that changed nothing skipped WITH CHECK OPTION](unchanged_upsert_skips_view_check_option.md)
- [An upsert changed another row after a unique column became NOT NULL](unique_keys_change_order.md)
- [`SET @@tx_isolation` changed the whole session](unscoped_transaction_variable_changes_session.md)
- [A strict `UPDATE … WHERE indexed_datetime = ''` got error 1292](update_by_empty_indexed_datetime_is_refused.md)
- [An update cascaded through other tables back into its own](update_cascades_around_cycle.md)
- [An UPDATE with a subquery on an ordered view did not swap two columns](update_swap_beside_merged_view_loses_value.md)
- [An UPDATE with a subquery ignored its earlier assignments](update_with_subquery_ignores_earlier_assignments.md)
- [A `UUID` that starts with a letter or zeros was false](uuid_truth_reads_leading_digits.md)
- [Four edge cases of values differed from MariaDB](value_edge_cases_differ_from_mariadb.md)
- [An assignment to a variable had its operand's coercibility](variable_assignment_keeps_coercibility.md)
- [The variance of a `DOUBLE(M,D)` followed `div_precision_increment`](variance_of_double_follows_division_scale.md)
- [`verify --snapshot` blamed a healthy copy for a snapshot of abandoned history](verify_blames_copy_for_abandoned_snapshot.md)
- [`verify` and `snapshot create` accepted a copy that could never be opened again](verify_misses_damaged_manifest.md)
- [A view returned other rows after ADD COLUMN](view_changes_meaning_after_add_column.md)
- [A view's column list broke references to its aliases](view_column_list_replaces_aliases.md)
- [A view's column was named in the query's letter case](view_column_name_follows_query_case.md)
- [A view changed its meaning within a transaction](view_replaced_under_open_transaction.md)
- [A view with a subquery on its own table accepted writes](view_with_subquery_of_its_table_accepts_writes.md)
- [A `VIRTUAL` column that converts a `TIME` to a date kept the day of its write](virtual_column_keeps_date_of_write.md)
- [A view with `RAND()` was listed as updatable](volatile_view_is_listed_as_updatable.md)
- [A window's key read a column instead of the alias](window_key_prefers_column_to_alias.md)
- [A large transaction stopped seeing some of its own writes](write_set_compaction_hides_own_writes.md)
- [Waiting writes overtook a swap that started again](writes_overtake_restarted_swap.md)
- [The week of a zero `TIMESTAMP` differed in two modes](zero_timestamp_has_other_week.md)
- [`status` listed no degraded account if it started as a server hung](status_during_failover_omits_degraded_accounts.md)

## Fixed: crashes

- [380 nested handlers overflowed the stack and crashed the server](nested_handlers_crash_server.md)
- [A deep expression that compiled a deep function crashed the server](nested_expression_compiles_nested_function_and_crashes.md)
- [A standby aborted when it took over 18,000 accounts](takeover_of_many_accounts_aborts_standby.md)
- [A chain of aliases through subqueries overflowed the stack](alias_chain_overflows_stack.md)
- [A command could crash after it had succeeded](command_crashes_at_exit.md)
- [Conditions on a long UNION took unbounded memory](condition_pushdown_exhausts_owner_and_standby.md)
- [A crashing prepared statement could crash the standby under another name](crash_report_names_execute.md)
- [A statement that crashed its owner also crashed the standby](crashing_statement_is_repeated_on_standby.md)
- [A short `CREATE TABLE … SELECT` exhausted the memory of both copies](create_table_select_exhausts_owner_and_standby.md)
- [An update of a parent crashed owner and standby after its key's type changed](foreign_key_type_change_crashes_both_copies.md)
- [An `INSERT` crashed owner and standby after one side of a foreign key changed its type](foreign_key_type_change_crashes_insert.md)
- [One failed read of a new SST file ended the server](known_failed_read_of_new_sst_stops_server.md)
- [A very long alias took unbounded memory](long_alias_exhausts_owner_and_standby.md)
- [Subqueries above long chains of set operations overflowed the stack](nested_set_operations_overflow_stack.md)
- [An aggregate over an outer column and a recursive table ended the server](outer_aggregate_of_recursive_table_aborts.md)
- [A server crashed in the plan cache under concurrent queries](plan_cache_is_used_from_two_threads.md)
- [A server that relayed many sessions aborted at `vm.max_map_count`](relayed_sessions_exhaust_mappings.md)
- [A subquery in RETURNING that read an alias ended the server](returning_alias_in_subquery_crashes.md)
- [`SHOW` read its columns' types after they were freed](show_reads_freed_columns.md)
- [A server aborted when it could not start a thread](thread_limit_aborts_owner_and_standby.md)
- [A scan of a truncated SST file aborted the server](truncated_sst_aborts_server.md)

## Fixed: security

- [A swap took the original's password without its lock or expiry](swap_takes_password_without_its_lock.md)
- [A swap revives a password that the original replaced after the copy was made](swap_revives_password_of_original.md)
- [`restore --snapshot` revived the password of a renamed account](snapshot_restore_misses_renamed_account.md)
- [`restore --all --to-time` revives a replaced password if the swapped-in copy was renamed](restore_all_revives_password_after_swap_and_rename.md)
- [`restore --all --to-time` revived a password after a swap under an intermediate name](restore_all_misses_swap_under_intermediate_name.md)
- [An import gave the main login's privileges to a missing definer named `root`](import_lends_privileges_to_missing_root_definer.md)
- [`EXPLAIN` reveals the tables behind a view](explain_reveals_tables_of_view.md)
- [`restore --snapshot` revived a replaced password while the original was in its grace period](snapshot_restore_revives_password_of_dropped_account.md)
- [During an outage of etcd, a short pause ended the lease until etcd returned](short_pause_ends_lease_for_etcd_outage.md)
- [`restore --all --to-time` revives a password that was replaced after a swap](restore_all_revives_password_after_swap.md)
- [`account recover --lost-server` skipped accounts that waited for a replaced member](recover_lost_server_skips_replaced_member.md)
- [An erasure misses the history from before an account's loss](purge_of_successor_leaves_lost_account_restorable.md)
- [`restore --all --to-time` revives a password that only a lost object replaces](lost_log_tail_revives_replaced_password.md)
- [The second of two names in a file became a password](last_name_of_list_becomes_password.md)
- [An import gave the main login's privileges to a missing definer](import_lends_privileges_to_missing_definer.md)
- [The snapshot of `log discard --archive` can keep the bytes of deleted rows](erasure_snapshot_keeps_deleted_rows.md)
- [`drain --cancel` hid that a witness had lost its log with its disk](disk_confirmation_hides_lost_witness_log.md)
- [`account undrop --as` and `restore` accepted reserved names](undrop_accepts_reserved_name.md)
- [`TRIGGER` alone let a login read and change rows](trigger_reads_and_writes_columns_without_grant.md)
- [`AWS_CA_BUNDLE` did not replace the system's authorities](s3_ca_bundle_keeps_system_authorities.md)
- [`restore --all --to-time` brought back replaced passwords](restore_all_revives_changed_password.md)
- [A replaced login's programs ran as the main login](renamed_main_login_lends_privileges_to_restricted_definer.md)
- [An import revived expired passwords](import_revives_password_past_its_lifetime.md)
- [Erased history returned after a crash](erased_history_returns_after_crash.md)
- [A limited definer saw and killed its caller's connections](definer_sees_and_kills_callers_sessions.md)
- [The process list showed freed memory between the requests of a `CALL`](process_list_reads_freed_call_text.md)
- [account sessions printed a password](account_sessions_prints_literals.md)
- [A customer could take the login `root`](customer_can_create_root_login.md)
- [A dual-stack listener ignored logins' IPv4 hosts](dual_stack_listener_ignores_ipv4_hosts.md)
- [`--password ''` created a login without a password](empty_password_option_disables_authentication.md)
- [A gateway's key could grant itself write access on an empty etcd](gateway_keeps_etcd_role_after_servers_start.md)
- [A gateway's key could change records in etcd](gateway_key_writes_etcd_records.md)
- [etcd accepted a revoked key of the second authority](known_etcd_accepts_revoked_key_of_second_authority.md)
- [A login without SELECT read columns through ORDER BY](order_by_reads_columns_without_select_privilege.md)
- [`restore --password` dropped `REQUIRE SSL`](restore_with_password_drops_require_ssl.md)
- [An open session took another login's privileges](session_adopts_another_login.md)
- [A session outlasted account kill and account suspend](session_survives_password_change_and_kill.md)
- [A read-only login locked a table through its own view](view_locks_table_without_lock_privilege.md)

## Fixed: hangs

- [An unreadable archive blocked a recovery that had a complete witness](recover_blocked_despite_complete_witness.md)
- [After a rebuild of the directory, a server took its predecessor for its clone](stale_announcement_voids_lease.md)
- [The governor spun at real-time priority if a preloaded library set the clock back](governor_spins_under_offset_clock.md)
- [A label was written under a thread lock](diverged_flag_written_under_thread_lock.md)
- [Nobody took over after a witness's full log had been released](witness_share_blocks_takeover.md)
- [On a nearly full disk, every read of over 1 s failed with error 1213](snapshot_expiry_fails_reads_forever.md)
- [Commits hung if another writer took the WAL's reserved space](wal_space_is_taken_after_its_reservation.md)
- [SIGTERM did not end a server while the archive's mount hung](hanging_archive_blocks_stop.md)
- [The review of witnesses deadlocked a server](witness_review_deadlocks_server.md)
- [A real-time loop spun for up to a second on a lock of a fair thread](real_time_loop_spins_on_a_fair_threads_lock.md)
- [The fibers of killed servers made later simulator tests refuse connections](killed_simulated_servers_exhaust_fibers.md)
- [A recovered owner replaced its witness forever, and never served](recovered_owner_replaces_full_witness_forever.md)
- [Locking statements get no reply from an owner that refuses commits](statements_hang_when_commits_alone_are_refused.md)
- [One account's failed flush blocked all commits](one_accounts_failed_flush_blocks_all_commits.md)
- [A missing `shared/` directory blocked all commits](missing_shared_directory_blocks_all_commits.md)
- [Loading a wide `DECIMAL` default deadlocked the server](decimal_default_deadlocks_server.md)
- [A former owner kept its role after a takeover](former_owner_keeps_its_role.md)
- [`account recover --lost-server` omitted the accounts that wait only for that server's witness](lost_server_recovery_omits_witness_accounts.md)
- [Concurrent large commits hung the server when the WAL's device was full](concurrent_commits_hang_on_full_wal_device.md)
- [After a crash during a compaction, other accounts' commits were refused](crash_during_compaction_keeps_disk_full.md)
- [`CREATE TABLE … SELECT` ignored `innodb_lock_wait_timeout`](create_table_select_ignores_row_lock_timeout.md)
- [Clients waited for a cut link although another server reached the owner](cut_link_finds_no_relay.md)
- [An account stayed without a standby after transient disk errors](damaged_candidate_is_never_copied_again.md)
- [A damaged copy was made the standby and removed again for ever](damaged_candidate_is_promoted_for_ever.md)
- [A damaged standby was removed and promoted repeatedly instead of being copied again](damaged_standby_is_promoted_repeatedly.md)
- [A dead client of the owner's own port kept its locks while it waited](dead_client_on_owner_keeps_locks_while_waiting.md)
- [A deadlock through a session's first named lock was not detected](deadlock_with_named_lock_is_not_detected.md)
- [A restore of etcd stopped a server that nothing had replaced](etcd_restore_stops_server_that_nothing_replaced.md)
- [A compaction filled the disk, and all of the server's commits failed for good](failed_compaction_keeps_disk_full.md)
- [A copy to a server with write errors was retried for ever](failing_copy_is_retried_for_ever.md)
- [`log show --follow` stayed on a replaced owner](follower_stays_on_replaced_owner.md)
- [A transaction that indexed 50,000 full-text words blocked the table's other inserts](fulltext_words_escalate_locks.md)
- [A gateway kept routing a name to an account that was set aside](gateway_keeps_route_to_set_aside_account.md)
- [Many simultaneous moves caused takeovers from healthy servers](handshakes_cause_false_takeovers.md)
- [With the WAL on its own device, a hung data disk never caused a takeover](hung_data_disk_never_fails_over.md)
- [A disk that hung on a read never caused a takeover](known_hung_read_never_fails_over.md)
- [One damaged block in each copy stopped the whole account](known_one_damaged_block_per_copy_stops_account.md)
- [A waiting move takes its link's latency for a slow replay](link_latency_throttles_waiting_move.md)
- [`log show` of a large row stalled other accounts](log_show_of_large_row_stalls_other_accounts.md)
- [A long replay ended in error 1053 although the account had an owner](long_replay_closes_connection.md)
- [After one slow step, a computation ignored its time limit](long_step_ends_time_limit_checks.md)
- [All commits hung after a used WAL segment was deleted](missing_old_wal_segment_hangs_commits.md)
- [A move's throttle delayed sessions that held table locks](throttle_delays_add_up_under_table_locks.md)
- [A move to a disk with slow and varying syncs did not always end](move_to_disk_with_varying_syncs_never_ends.md)
- [A move to a slow disk never ended, and throttled its account](move_to_slow_disk_throttles_account_for_ever.md)
- [Many GET_LOCK calls stopped a server during a move](named_lock_calls_stop_server_during_move.md)
- [One account's missing change log stopped the commits of all accounts](one_accounts_missing_log_blocks_all_commits.md)
- [One failed stat() quarantined an intact account](one_failed_stat_quarantines_intact_account.md)
- [Open accounts used up the file descriptors, and all commits hung](open_accounts_exhaust_descriptors_and_hang_wal.md)
- [A rollback to a transaction's opening savepoint kept its row locks](opening_savepoint_keeps_row_locks.md)
- [An owner whose certificate had expired kept its accounts](owner_keeps_accounts_with_expired_certificate.md)
- [An owner whose RPC port was blocked never failed over](owner_with_blocked_rpc_port_never_fails_over.md)
- [Quadratic functions of small arguments stalled other accounts](quadratic_functions_block_event_loop.md)
- [`directory rebuild` took a minute for each account with missing history](rebuild_waits_for_unfetched_history.md)
- [The recovery of a server with many accounts deadlocked](recovery_deadlocks_blocking_pool.md)
- [A short regular expression stalled other accounts](regexp_compilation_blocks_event_loop.md)
- [A removed server became a standby that could not take over](removed_server_becomes_standby_that_cannot_take_over.md)
- [A long `RENAME TABLE` ignored `KILL` and its time limit](rename_table_ignores_kill_and_time_limit.md)
- [A replaced server that ran for a moment blocked all reads on the owner](replaced_server_blocks_reads_when_it_resumes.md)
- [After a failover, a replayed transaction could wait 50 s and then get error 1213](replay_waits_for_lock_taken_later.md)
- [Large transactions that wrote two databases escaped the change log budget](retention_keeps_fragments_of_two_databases.md)
- [A dump blocked DDL on the tables that it had finished](rollback_to_savepoint_keeps_metadata_locks.md)
- [`(a, b) NOT IN (SELECT …)` with `NULL`s took quadratic time](row_subquery_with_nulls_is_quadratic.md)
- [`JSON_SEARCH` and phrase searches ignored `KILL`](searches_ignore_kill_and_time_limit.md)
- [A server could not start while one of three etcd members was down](server_cannot_start_with_one_etcd_member_down.md)
- [One silent name server stopped all accounts](silent_first_name_server_stops_accounts.md)
- [Recovery of many accounts used up the descriptors for good](simultaneous_opens_exhaust_descriptors_for_ever.md)
- [A replay ran a cancelled query in full](slow_replay_never_completes.md)
- [An account never got a standby on a later server, while copies to a damaged one failed slowly](slowly_failing_candidate_is_never_replaced.md)
- [Each small fragment of a staged commit waited for a sync of its own](small_fragments_take_a_sync_each.md)
- [A copying `ALTER TABLE` failed after 100 copies beside one client](table_copy_never_finishes_beside_one_writer.md)
- [Sessions waited 30 s after a takeover by a standby without history](takeover_with_missing_history_stalls_sessions.md)
- [No read succeeded while the standby accepted no new connections](unconfirmed_reads_never_remove_standby.md)
- [A server never found the owner of an account that a rebuild had left undecided](undecided_record_leaves_stale_local_route.md)
- [An insert that was rolled back kept its keys locked](undone_insert_keeps_key_locks.md)
- [A table that was dropped under `LOCK TABLES` kept its waiters blocked](unlock_tables_keeps_lock_of_dropped_table.md)
- [A server with an unreachable IPv6 address was never tried over IPv4](unreachable_first_address_is_never_skipped.md)
- [An unread `log show` delayed other accounts' for 60 s](unread_log_show_blocks_other_accounts.md)
- [An idle account with an unreadable file never failed over](unreadable_idle_account_never_fails_over.md)
- [A throttled commit waited with its locks](very_slow_link_throttles_waiting_move.md)
- [Commits hung when the WAL's file system was full](wal_device_full_hangs_commits.md)

## Fixed: other promises

- [The address of the thread lock count was kept across a change of threads](thread_lock_count_address_outlives_its_thread.md)
- [`DIV` with a temporal operand evaluated its subquery after NULL](temporal_div_evaluates_subquery_after_null.md)
- [A swap was refused if more than about 600 passwords differed](swap_refused_with_many_logins.md)
- [The flag after the column definitions failed a replay between releases](result_flags_fail_replay_between_releases.md)
- [A witness's takeover searched the packs of all servers, and never ended in a large cluster](takeover_searches_packs_of_all_servers.md)
- [A restart of the standby left idle accounts without an owner](standby_restart_interrupts_paced_takeovers.md)
- [`simulator_test` ran out of fiber stacks in two shards](simulator_fixtures_leak_fibers.md)
- [A second restart of the standby lost its takeover intents](second_restart_loses_takeover_intents.md)
- [`restore --all` planned the whole archive on every server, one account at a time](restore_all_plans_on_every_server.md)
- [`account recover` restored a snapshot although a witness had every commit](recover_restores_snapshot_despite_complete_logs.md)
- [`account recover` reported a failure after it had recovered the account](recover_reports_failure_after_archive_timeout.md)
- [A rebuild of the directory retired a move's destination that was the only other copy](rebuild_retires_only_other_copy.md)
- [A move failed a waiting `RENAME` beside a schema change of a linked table](move_fails_rename_beside_linked_alter.md)
- [`KILL QUERY` during a move closed the connection of a `CALL`](move_closes_cancelled_call.md)
- [A move abandons an event whose last commit has dropped a temporary table](move_abandons_event_that_drops_temporary_table.md)
- [The manual understated a gateway's restart, and had other errors](manual_understates_gateway_restart.md)
- [`log show --follow` failed when retention removed records before its position](log_follower_fails_for_removed_earlier_records.md)
- [The installed manual had dead links](installed_manual_has_dead_links.md)
- [An import takes a program's own `seq_1_to_3` for a Sequence table](import_takes_local_table_for_sequence.md)
- [An import's pause grew with outdated statistics](import_pause_grows_with_stale_statistics.md)
- [An import gave up on ordinary updates and virtual columns](import_gives_up_on_busy_source.md)
- [An import failed over a slow link](import_fails_on_slow_link.md)
- [A long queue of TLS handshakes let all begin and none end](handshake_queue_completes_no_handshake.md)
- [The simulator's final check read a standby that had been replaced meanwhile](final_check_reads_removed_standby.md)
- [`restore --all --to-time` failed for a later copy whose history was erased](erased_later_copy_fails_restore_all.md)
- [A drain waited 60 s for a lost destination](drain_waits_for_lost_destination.md)
- [A cancelled move dropped the only other copy of a commit](cancelled_move_drops_only_other_copy.md)
- [A new owner removed a healthy standby whose attach waited behind other accounts' records](attach_behind_burst_removes_standby.md)
- [`account create` failed at random while a dead server was registered](account_create_tries_no_other_server.md)
- [A full runtime directory disabled the detection of a disk image without a message](full_runtime_directory_disables_mark_silently.md)
- [An import misread the renamed table of a `latin1` trigger](import_misreads_renamed_table_of_latin1_trigger.md)
- [The manual promised that `CHECK TABLE` reports invalid JSON](check_table_misses_invalid_json.md)
- [A burst of readers exceeded a small memory limit on an idle machine](burst_of_readers_exceeds_small_memory_limit.md)
- [Unread `log show` commands filled the disk beyond the change log budget](unread_log_show_fills_the_disk.md)
- [`SELECT … INTO` fails where MariaDB only warns](select_into_fails_where_mariadb_warns.md)
- [A released snapshot was rebuilt from all later history, after each flush](released_snapshot_is_rebuilt_after_each_flush.md)
- [A transaction cannot read a MyISAM table that is newer than its snapshot](myisam_read_fails_after_truncate_or_swap.md)
- [A move aborts a query whose function reads a MyISAM table](move_aborts_query_whose_function_reads_myisam.md)
- [Values of 256 KiB to 1 MiB made scans of a cached table ten times slower](medium_values_slow_down_cached_reads.md)
- [An import refused a source login whose name has `@`](import_refuses_login_with_at_sign.md)
- [A full log was not replaced on a server near its headroom](full_witness_log_is_not_replaced_at_headroom.md)
- [A failover to or from release 0.4.0 ends a `CALL` after a nested one](failover_between_releases_aborts_nested_call.md)
- [Starts of events delay clients' commits at a low commit rate](event_starts_delay_commits_at_low_rate.md)
- [Witnesses' logs fill the disk of other accounts](witness_logs_fill_disk_of_other_tenants.md)
- [Unread `log show` commands on large rows exceed a small `limits.server_memory`](unread_log_shows_exceed_server_memory.md)
- [A witness's takeover and `restore --from-account` failed on a damaged snapshot although the log was complete](takeover_tries_only_newest_snapshot.md)
- [After a takeover, the archive could lack the commits before the witness's log](takeover_misses_immediate_upload.md)
- [A day after a crash, the stop of a dense server took minutes](stop_waits_for_expired_tails.md)
- [Snapshots pin memtables beyond the server's memory limit](snapshots_pin_memtables_beyond_server_memory.md)
- [Hundreds of statements of just under 1 MiB exceed a small `limits.server_memory`](small_statements_exceed_server_memory.md)
- [The growth of a shared buffer got a neighbour evicted](shared_buffer_gets_neighbour_evicted.md)
- [`SET GLOBAL` within a transaction prevented its replay](set_global_prevents_replay.md)
- [Under `SERIALIZABLE`, a read keeps its lock on a MyISAM row](serializable_read_keeps_myisam_lock.md)
- [A login with only routine or event privileges reads table definitions](routine_privilege_shows_tables.md)
- [A `FLOAT(M,D)` default that rounds beyond its range blocks an import](rounded_float_default_blocks_import.md)
- [`restore NEW` forgot `account placement --copies`](restore_forgets_number_of_copies.md)
- [`restore --all` skipped events if the archive ended in a transaction's fragments](restore_all_skips_events_after_staged_fragments.md)
- [A refusal of `restore --all` did not name an account that has only a snapshot](restore_all_refusal_lacks_account_name.md)
- [`restore --all --to-time` refused a time of day, and accepted a future time](restore_all_misreads_target_time.md)
- [`restore --all` did not restore the accounts whose names hash to a draining server](restore_all_assigns_accounts_to_draining_server.md)
- [A restarted owner never released a log that had filled its witness's disk](restarted_owner_keeps_full_witness_log.md)
- [The replay of an undone row that references itself locked the released key](replay_locks_key_of_skipped_self_reference.md)
- [Removed standbys and replaced owners kept their roles](removed_members_miss_their_record.md)
- [A rebuild of the directory reverted `account placement --copies`](rebuild_reverts_copy_count.md)
- [A quarantined copy kept a whole shared file, with deleted accounts' data](quarantined_copy_keeps_shared_file.md)
- [Open snapshots fill the disk beyond their account's storage limit](open_snapshots_fill_disk_beyond_storage_limit.md)
- [One corrupt read marked an intact object as damaged for ever](one_corrupt_read_marks_intact_segment.md)
- [A bucket with Object Lock would refuse every upload](object_lock_bucket_refuses_uploads.md)
- [A non-strict insert refuses a NULL after an omitted `TIMESTAMP`](null_after_omitted_timestamp_is_refused.md)
- [A new owner missed a server's state that was being replaced](new_owner_misses_replaced_state.md)
- [A partly received result failed on a copy that was made while it ran](new_copy_lacks_history_of_running_read.md)
- [A move away from a disk without a free block failed if its flush exceeded the reserve](move_off_full_disk_needs_large_flush.md)
- [A move abandons an event that has only read its temporary table](move_abandons_event_that_reads_temporary_table.md)
- [A write whose reply was lost cost its transaction its locks](lost_write_reply_passes_locks_to_waiters.md)
- [A lost reply of DDL releases the session's named locks](link_reset_during_ddl_releases_named_lock.md)
- [`restore NEW` of the latest state abandons an event's run that has committed](latest_restore_abandons_event_run.md)
- [An import fails on rows that violate a check at the source](import_refuses_rows_of_added_json_column.md)
- [`import` accepts programs that read `seq_1_to_N`](import_misses_sequence_engine_tables.md)
- [A gateway that is cut off from an account's owner and standby used no other server](gateway_does_not_relay_through_third_server.md)
- [A full archive volume expired nothing](full_archive_volume_never_expires.md)
- [The flush of small tails uses up the disk's margin](flush_of_small_tails_fills_the_disk.md)
- [A failover to or from release 0.4.0 ends a `CALL` in a transaction](failover_between_releases_aborts_call.md)
- [Events ignore the commit rate](events_ignore_commit_rate.md)
- [Runs of events use up an account's connections](event_runs_count_as_connections.md)
- [An event's small `DELETE` fails at the storage limit](event_delete_fails_at_storage_limit.md)
- [An event logs its open cursor with each commit](event_cursor_multiplies_change_log.md)
- [A drain waited without saying why](drain_waits_without_reason.md)
- [A dead etcd member was invisible](dead_etcd_member_is_invisible.md)
- [A standby that had never opened could not serve on a completely full disk](copy_without_directory_cannot_open_on_full_disk.md)
- [The first read after a hand-over could take two round trips](confirmation_overtakes_handover_attach.md)
- [A move's destination did not charge carried transactions](carried_transactions_are_not_charged.md)
- [`archive status --check` passed although a snapshot or its part was missing](archive_check_misses_missing_objects.md)
- [On a nearly full disk, one account's aborts fail other accounts' locking statements](aborts_on_full_disk_block_other_accounts_dump.md)
- [On a small and nearly full disk, aborts use up the margin of deletions](abort_receipts_consume_deletion_margin.md)
- [A stop behind a slow etcd handed over only three quarters of 6,000 accounts](stop_behind_slow_directory_misses_deadline.md)
- [Backpressure from a lagging spill has no timeout](spill_backpressure_has_no_timeout.md)
- [A standby with a slow data disk stalls commits at each checkpoint](slow_data_disk_of_standby_stalls_commits.md)
- [A move's copy delayed each commit of its account for 3.4 s](copy_starves_throttled_commits.md)
- [A standby's backpressure slows moves to other servers](backpressure_slows_moves_to_other_servers.md)
- [A small commit waits for the checkpoint that other accounts' records delay on its standby](backpressure_delays_small_neighbours.md)
- [A wrong clock made `drain` and `account create` find no server](wrong_clock_prevents_drain_and_account_creation.md)
- [A witness's log that filled its disk in an outage of the archive was never released](witness_log_that_filled_its_disk_is_never_released.md)
- [`restore --all` reports lost sequences if a running cluster replaces a pack](restore_all_reports_replaced_pack_as_lost.md)
- [An owner made its commits depend on a candidate after etcd had stopped answering](promotion_after_etcd_hangs_stalls_writes.md)
- [An open connection of an idle account waits 3.3 s after its owner's machine is lost](open_connection_waits_for_idle_takeover.md)
- [A new owner refused the report that frees its sessions from a silent owner](handover_report_refused_before_service.md)
- [A full link made the source of a move take the account back](full_link_makes_source_take_account_back.md)
- [Witnesses that failed before any commit grew the record without a bound](failing_witnesses_grow_the_record.md)
- [A damaged segment makes `restore --all --to-time` revive a replaced password](damaged_segment_revives_replaced_password.md)
- [A command for an idle account of a lost server waits behind the other idle accounts](command_waits_behind_idle_accounts.md)
- [A clock that is wrong by over 60 s prevented every new standby](wrong_clock_prevents_new_standby.md)
- [The replacement of many witnesses stalls all writes on a link](witness_replacement_stalls_all_writes.md)
- [`verify` compared no histories with three copies](verify_compares_no_histories_with_three_copies.md)
- [Moves on a full link fail, or healthy standbys are removed](moves_on_full_link_fail_or_remove_standbys.md)
- [A move of an account with three copies can drop both standbys](move_with_three_copies_drops_both_standbys.md)
- [A lost standby stalls writes for over 2 s behind a slow etcd](lost_standby_stalls_writes_behind_slow_etcd.md)
- [`account recover --lost-server` demanded a second complete copy](lost_server_recovery_demands_second_copy.md)
- [A standby whose checkpoint lags is removed](lagging_checkpoint_removes_standby.md)
- [A gateway's link that returns after 1.6 s stalls its sessions for 3 s](healed_gateway_link_stalls_for_three_seconds.md)
- [First logins fail behind a slow etcd](first_logins_fail_behind_slow_etcd.md)
- [A draining witness does not take over from the archive](draining_witness_refuses_takeover_from_archive.md)
- [A concurrent creation of one name reports that a login has it](concurrent_creation_reports_a_login.md)
- [The lookup of an owner's address never completes behind a slow etcd](address_lookup_never_completes_behind_slow_etcd.md)
- [The source's scheduler undid the disabling of an event in a test](source_scheduler_undoes_disabling_of_event.md)
- [Procedures that read and then update a MyISAM row deadlocked](procedure_on_myisam_table_deadlocks.md)
- [Procedures that read a MyISAM row through a function deadlocked](function_on_myisam_table_deadlocks.md)
- [Writes that outrun the replication link make the owner commit alone](write_burst_makes_owner_commit_alone.md)
- [Witnesses' logs exceed the server's memory limit](witness_logs_exceed_server_memory.md)
- [`verify` failed when a trim removed the fragments of a large commit](verify_fails_when_trim_removes_fragments.md)
- [A variable named `role` or `statement` could not be assigned](variable_named_role_cannot_be_set.md)
- [A trim during a cutover removed history that an open transaction needed](trim_during_cutover_removes_history_of_open_transaction.md)
- [A trigger's cascade into its own table got error 1442](trigger_cascade_into_own_table_is_refused.md)
- [An open session of a skipped login truncated a sealed table](skipped_login_with_open_session_truncates_sealed_table.md)
- [A gateway's outage of 0.7 s ended a session that held a contended row](short_gateway_outage_ends_session_that_holds_a_row.md)
- [Rollbacks to savepoints stopped an import](savepoint_rollback_stops_import.md)
- [Listing routines or events held all their definitions](routine_listing_exceeds_server_memory.md)
- [An upgraded owner could not copy an account to a server of 0.4.0](rolling_upgrade_cannot_copy_to_earlier_server.md)
- [A server's return stalled the writes of an owner that committed alone](returning_server_stalls_all_writes.md)
- [`restore --all` revived a password that a successor had replaced](restore_all_revives_password_changed_on_successor.md)
- [`restore --all --to-time` refused a retained time of an idle account](restore_all_refuses_retained_time_of_idle_account.md)
- [One failed S3 request in 200 kept `restore --all` from restoring anything](restore_all_never_completes_with_rare_s3_errors.md)
- [A repeated `restore --all` never superseded the lost account](repeated_restore_all_never_supersedes_lost_account.md)
- [A purge during a change of `archive.url` missed one of the archives](purge_during_url_change_misses_new_archive.md)
- [An owner commits alone beside a server that could hold the commit](owner_commits_alone_beside_reachable_server.md)
- [An expired event left an imported account without service](overdue_event_leaves_import_without_service.md)
- [A neighbour's table that was named like a database stopped an import](neighbour_view_on_table_named_like_database_stops_import.md)
- [A neighbour's `LOAD DATA` stopped every import](neighbour_load_data_stops_every_import.md)
- [Fifty moves on a busy link remove all standbys](moves_on_busy_link_remove_all_standbys.md)
- [Moves of small accounts failed while a neighbour filled the link](moves_fail_while_neighbour_fills_link.md)
- [A move closed the connection of a recursive call](move_closes_recursive_call.md)
- [An import scanned a keyless table for each inserted row](import_scans_keyless_table_for_each_insert.md)
- [An import read a large MyISAM table under one lock](import_reads_whole_myisam_table_under_one_lock.md)
- [An import never switched over a slow link](import_never_switches_over_slow_link.md)
- [An import's check misreported a reserved account name](import_check_misreports_reserved_name.md)
- [An import accepted programs that call unsupported functions](import_accepts_trigger_with_unsupported_function.md)
- [An import accepted programs that use other databases](import_accepts_trigger_that_leaves_the_account.md)
- [A queue of TLS handshakes is taken for a blocked port](handshake_queue_is_taken_for_blocked_port.md)
- [`GeometryCollection` with many arguments exceeded the server's memory limit](geometry_constructor_exceeds_server_memory.md)
- [A flush counted its new files twice, and then not at all](flush_miscounts_inodes.md)
- [A failover ended a call that had set a named time zone](failover_ends_call_that_sets_time_zone.md)
- [`EXISTS` on two columns exceeded the query memory](exists_on_two_columns_exceeds_query_memory.md)
- [An event that selected large rows escaped the time limit](event_escapes_statement_time.md)
- [An erasure succeeded while a reader kept the history](erasure_succeeds_while_reader_keeps_history.md)
- [An erasure stayed pending after a move](erasure_stays_pending_after_move.md)
- [An erasure missed a standby that was restarting](erasure_misses_restarting_standby.md)
- [An erasure counted as complete while a removed server's packs remained](erasure_is_complete_while_removed_servers_packs_remain.md)
- [Many variables of one `ENUM` type blocked an event loop](enum_variables_block_event_loop.md)
- [A drain of many idle accounts fails their cutovers](drain_fails_cutovers_of_idle_accounts.md)
- [One `DECLARE` of many variables exceeded the server's memory limit](declared_variables_exceed_server_memory.md)
- [A damaged snapshot blocked a restore that did not need it](damaged_snapshot_blocks_restore_of_complete_log.md)
- [A damaged marker stopped all uploads and every restore](damaged_marker_blocks_restore_of_every_account.md)
- [The variables of suspended calls exceeded a gateway's memory limit](call_state_exceeds_gateway_memory.md)
- [An idle account's cached programs denied memory to its neighbours](cached_programs_deny_memory_to_other_accounts.md)
- [`column = BINARY 'text'` scanned and locked the whole table](binary_equality_locks_whole_table.md)
- [`verify` still found a repaired mismatch in the archive](archive_keeps_wrong_checksums_after_remedy.md)
- [A session was ended as silent 1.7 s after a partition had healed](half_healed_connection_ends_session.md)
- [A crash just after `account recover` required the command again](recovery_is_undone_by_a_crash.md)
- [No process logged `remove-server`](remove_server_is_not_logged.md)
- [A probe took an etcd timeout or a local connection reset for a refusal](probe_takes_local_failure_for_refusal.md)
- [`account kill` during a cutover returns before its victim's locks are free](account_kill_returns_before_carried_locks_are_free.md)
- [The documented remedy for a table's wrong checksum did nothing](alter_force_keeps_wrong_checksum.md)
- [A relay that is sending does not pass on a reset](busy_relay_hides_connection_reset.md)
- [Cached table definitions grew past `limits.server_memory`](catalog_cache_escapes_server_memory_limit.md)
- [`--check` accepted settings with which the server does not start](check_accepts_wal_segment_size_that_stops_start.md)
- [Comparing long strings ignored the time limit](collated_comparison_ignores_time_limit.md)
- [One account's statements took twice its memory limit](concurrent_in_lists_exceed_account_memory.md)
- [A crash while the WAL moved left a copy of it](crash_during_wal_move_leaks_copy.md)
- [A crash during `ALTER TABLE` left the copied rows](crashed_alter_keeps_copied_rows.md)
- [`CREATE TABLE … SELECT` from two swapped tables could get error 1213](create_select_deadlocks_with_swap.md)
- [CREATE TABLE ... SELECT added a JSON check](create_table_select_adds_json_check.md)
- [A copy over a link of 1 Gbit/s stalled clients for 5 s](copy_fills_queue_of_limited_link.md)
- [A move to a server that had been cut off stalled writes for 4.5 s](cutover_stalls_on_stale_session_connection.md)
- [A damaged owner kept failing reads although its intact standby had returned](damaged_owner_ignores_returned_intact_standby.md)
- [Schema changes exceeded the storage limit](ddl_bypasses_storage_limit.md)
- [A dead candidate pinned the change log and throttled its account for good](dead_candidate_pins_log_and_throttles_owner.md)
- [Deleting large rows freed no disk space while small rows were inserted](deletes_beside_inserts_free_no_disk_space.md)
- [An emoji from a subquery could not be concatenated with utf8mb3](derived_emoji_fails_concat_with_utf8mb3.md)
- [A derived table with an emoji could not be joined with utf8mb3](derived_emoji_fails_join_with_utf8mb3.md)
- [A retired copy stayed set aside after the owner's real disk had returned](diverged_copy_stays_after_disk_returns.md)
- [The documented swap failed after it had dropped the original](documented_swap_fails_after_dropping_original.md)
- [`drain` ended while the server held the only history of an account](drain_ends_before_history_has_arrived.md)
- [No statement removed the values of a dropped column](dropped_column_keeps_storage_quota.md)
- [A dropped database's change log could not be shown](dropped_database_log_is_unreadable.md)
- [A dump whose foreign key links different types did not load](dump_with_mismatched_foreign_key_is_refused.md)
- [MariaDB refused a dumped view with a named window](dumped_window_view_does_not_load.md)
- [A takeover by a server that had been cut off stalled writes for 4 s](failover_after_healed_partition_stalls_writes.md)
- [A failover failed a dump after an insert into a dumped table](failover_fails_dump_after_auto_increment_insert.md)
- [A failover failed the dump of a busy account with error 1213](failover_fails_dump_of_busy_account.md)
- [A failover rolled back a reader of `MATCH` scores](failover_fails_fulltext_reader.md)
- [A failover rolled back a transaction that had used `SYSDATE()`](failover_fails_sysdate_reader.md)
- [A failover repeats `KILL QUERY`](failover_repeats_kill_query.md)
- [A failover rolled back workers that had used SKIP LOCKED](failover_rolls_back_skip_locked_workers.md)
- [A takeover by a standby that had just returned took 6 s](failover_to_returned_standby_replays_backlog.md)
- [`FIND_IN_SET` of a constant in a `SET` column accepted conflicting collations](find_in_set_accepts_conflicting_collations.md)
- [A commit on a full disk failed with "Not implemented" or "Corruption"](flush_hides_full_disk_of_compaction.md)
- [A small server's peak memory consisted mostly of free pages](free_pages_dominate_peak_memory.md)
- [A second failover erased the evidence against a late replay if the intermediate owner's disk was full](full_disk_omits_abort_receipt.md)
- [GROUP BY of an alias gave error 1052](group_by_alias_is_ambiguous.md)
- [An idle connection kept its account open](idle_connection_keeps_account_open.md)
- [An idle connection kept a dropped account's files on the disk](idle_connection_keeps_dropped_account_on_disk.md)
- [`restore --in-place --to-time` refused a recent time on an account that had been idle](in_place_restore_refuses_time_after_idle_period.md)
- [An unnamed index after a foreign key got a `_2` suffix](index_after_foreign_key_gets_other_name.md)
- [A new index on a VIRTUAL column made a row unwritable](index_on_virtual_column_makes_row_unwritable.md)
- [A server without inodes kept its accounts](inode_exhaustion_does_not_degrade_server.md)
- [A crash at the end of a restore left the account without some logins](interrupted_restore_leaves_logins_inactive.md)
- [An interrupted snapshot left its partial file](interrupted_snapshot_leaves_partial_file.md)
- [`--json` printed invalid JSON for a path that is not UTF-8](json_output_has_invalid_utf8.md)
- [`KILL CONNECTION` returned before its victim's locks were free](kill_leaves_carried_locks.md)
- [`KILL QUERY` gets error 1021 on a completely full disk](kill_query_fails_on_full_disk.md)
- [A delayed `KILL QUERY` cancelled the next statement](kill_query_hits_later_statement.md)
- [`KILL QUERY` missed a statement between two attempts](kill_query_is_lost_when_gateway_changes_path.md)
- [One `DROP TABLE` made other accounts fail over](large_ddl_commit_causes_false_failover.md)
- [A large DELETE was refused on a nearly full disk](large_delete_refused_on_nearly_full_disk.md)
- [`LENGTH` and `GET_LOCK` were reported as `BIGINT`](lengths_and_lock_results_are_bigint.md)
- [Listing or dropping a database held all its table definitions](listing_tables_holds_every_definition.md)
- [The lock history rolled back a replay whose locks nobody had used](lock_history_rolls_back_unrelated_replay.md)
- [`log discard` removed nothing while the history was briefly pinned](log_discard_skips_briefly_pinned_history.md)
- [`log show --to` failed on damage after the requested position](log_show_fails_on_damage_after_last_position.md)
- [`log show` failed on an unreadable segment beside an intact standby](log_show_fails_on_unreadable_segment.md)
- [`log show` without `--from` failed while retention ran](log_show_loses_race_with_retention.md)
- [`log show` could not pass a large row on a slow link](log_show_of_large_row_fails_on_slow_link.md)
- [An application kept writing to the temporary copy after a swap](login_stays_with_temporary_restore_copy.md)
- [Some long regular expressions were refused below the documented limit](long_regexp_is_refused_below_limit.md)
- [Long savepoint names made other accounts fail over during a move](long_savepoint_names_cause_false_failover.md)
- [A long `SET` ignored its time limit](long_set_ignores_time_limit.md)
- [A second wave of slow readers exceeded `limits.server_memory`](mixed_slow_readers_exceed_server_memory.md)
- [A move just after a cut link had healed gave error 1213](move_after_healed_link_loses_session_state.md)
- [A long copy limited its account to 16 KiB/s](long_copy_throttles_account.md)
- [A move after a healed partition stalled writes and lost named locks](move_after_healed_partition_stalls_writes.md)
- [A move turned the wait of one `INSERT … SELECT` for another into a deadlock](move_deadlocks_insert_select.md)
- [A move erased the evidence against a late replay](move_erases_lock_history_before_replay.md)
- [A move failed the first streamed read of a transaction with error 1213](move_fails_first_read_without_autocommit.md)
- [A busy account whose every commit is staged did not move to a slower server](move_fails_when_every_commit_is_staged.md)
- [A move during DROP USER kept the login's name reserved](move_keeps_dropped_login_reserved.md)
- [A move kept a closed connection's locks for a second](move_keeps_locks_of_ended_session.md)
- [A move away from a disk without a free block failed](move_off_completely_full_disk_fails.md)
- [A move's history did not fit into the space that was reserved for it](move_releases_disk_reserved_for_history.md)
- [A move shuffled the waiters of a row](move_reorders_lock_waiters.md)
- [A move made RELEASE SAVEPOINT fail with error 1305](move_repeats_release_savepoint.md)
- [A move made a statement exceed its time limit](move_times_out_restarted_statement.md)
- [One `DROP TABLE` exceeded the server's memory limit](multi_database_ddl_exceeds_server_memory.md)
- [A DELETE of a child and its parent failed with error 1451](multi_table_delete_ignores_join_order.md)
- [The negation of a computed constant above 2^63 failed](negated_unsigned_constant_overflows.md)
- [The negation of a subquery or a variable above 2^63 failed](negated_unsigned_subquery_overflows.md)
- [Negating an indexed zero broke the change log's replay](negative_zero_breaks_change_log_replay.md)
- [MariaDB Connector/ODBC could not connect](odbc_connector_cannot_connect.md)
- [An old `KILL QUERY` cancelled a statement after `COM_CHANGE_USER` and a move](old_kill_query_cancels_statement_after_change_user.md)
- [A completed `KILL QUERY` cancelled another statement in a later move](old_kill_query_cancels_statement_in_later_move.md)
- [An orderly stop of the owner failed a running dump with error 1213](orderly_stop_fails_running_dump.md)
- [An orderly stop failed other processes' reads with error 1317](orderly_stop_interrupts_forwarded_query.md)
- [Simultaneous `verify` commands exceeded `limits.server_memory`](parallel_verify_exceeds_server_memory.md)
- [Simultaneous `verify` and `log show` commands on large rows exceeded `limits.server_memory`](parallel_verify_of_large_rows_exceeds_server_memory.md)
- [A parameter with COLLATE could not be prepared](parameter_with_collate_is_refused.md)
- [Renaming a parent gave transactions an avoidable error 1213](parent_rename_fails_transactions.md)
- [Writes stalled if an owner lost etcd and its next standby during a publication](partial_partition_during_publication_stalls_writes.md)
- [A PHP client with compression lost its connection at the first statement](php_client_with_compression_is_disconnected.md)
- [A name that was written as a string could hold a NUL byte](quoted_name_accepts_nul_byte.md)
- [A read-only transaction accepted `SELECT … FOR UPDATE`](read_only_transaction_locks_for_update.md)
- [`rebalance` planned moves to a server that could not take them](rebalance_plans_moves_without_headroom.md)
- [A refused `CREATE INDEX` left the account over its storage limit](refused_index_build_blocks_all_inserts.md)
- [A reset between a gateway and its relay looked like a close](relay_hides_connection_reset.md)
- [Without `spool/`, large commits failed until a restart](removed_spool_directory_fails_large_commits.md)
- [A repeated `move` succeeded at once although history was missing](repeated_move_ignores_missing_history.md)
- [A replay continued without the locks of a statement that had timed out](replay_drops_locks_of_timed_out_statement.md)
- [A read-only transaction got error 1213 because its replay chose another plan](replay_fails_on_other_plan.md)
- [A replay after a move gave the interrupted statement a new `NOW()` and new timeouts](replay_forgets_interrupted_statement.md)
- [A replay kept its locks after its gateway had died](replay_keeps_locks_of_dead_gateway.md)
- [A replay mishandled a transaction whose locks had escalated](replay_of_escalated_transaction_exceeds_memory.md)
- [A reset on a relayed path takes the locks of a session with a large unread result](reset_drops_locks_of_slow_reader.md)
- [A reset connection to the owner took locks and temporary tables](reset_link_loses_session_state.md)
- [A restore filled the disk and failed other accounts' commits](restore_fills_disk_and_fails_other_accounts.md)
- [A restored account refused its own snapshot after retention](restored_account_refuses_its_own_snapshot.md)
- [A `retention_age` below `min_age` removed younger history](retention_age_overrides_min_age.md)
- [Retention removed the history from which a carried snapshot was being rebuilt](retention_removes_history_during_its_read.md)
- [`certificate revoke` deleted the second authority's list](revoke_drops_second_revocation_list.md)
- [`certificate revoke` failed if its authority was second in `authority.pem`](revoke_fails_with_second_authority.md)
- [A move from an f901cce owner closed sessions after an earlier suspension](rolling_upgrade_fails_sessions.md)
- [A running move kept an account on a full disk](running_move_blocks_evacuation_of_full_disk.md)
- [A second failover erased the evidence against a late replay](second_failover_erases_lock_history.md)
- [A second move loses the kill of a read on an earlier owner](second_move_loses_kill_of_running_read.md)
- [A second rebuild repeated the epochs of the first](second_rebuild_repeats_epoch.md)
- [systemd could leave a server stopped after five quick failures](service_stays_failed_after_start_limit.md)
- [The stop of a former relay gave its sessions error 1213](session_stays_on_relay_after_healing.md)
- [SIGTERM did not hand over an account that was moving](sigterm_skips_handover_of_moving_account.md)
- [Readers of a large value exceeded the memory limits](slow_blob_readers_exhaust_memory.md)
- [A snapshot replaced a dangling symbolic link](snapshot_replaces_dangling_symlink.md)
- [`log show` with unread output kept a dropped or moved account's files](stalled_log_show_keeps_deleted_copy_on_disk.md)
- [A standby stayed in its owner's zone after the other zone had returned](standby_stays_in_zone_of_owner.md)
- [`status` was clean while `verify` failed on the standby](status_omits_damaged_standby.md)
- [The stop of a relay takes the locks of another gateway's sessions](stopped_relay_drops_session_locks.md)
- [Above its storage limit, an account could not truncate a table or lock a login](storage_limit_refuses_truncate_and_drop_column.md)
- [A stored `ESCAPE ''` failed under `NO_BACKSLASH_ESCAPES`](stored_empty_escape_follows_session_mode.md)
- [A strict multi-row insert into a MyISAM table failed where MariaDB adjusts values](strict_myisam_insert_rejects_later_rows.md)
- [Temporary tables' definitions escaped the session's 32 MiB](temporary_definitions_escape_session_bound.md)
- [The tests and the demo failed on a disk with under 17 GiB free](tests_require_17_gib_of_free_space.md)
- [A power loss during a MANIFEST append quarantined an intact copy](torn_manifest_record.md)
- [A replay failed once the change logs since its last statement had been trimmed](trimmed_change_log_fails_replay.md)
- [Repeated `TRUNCATE` filled an account's storage limit](truncate_leaks_storage_quota.md)
- [Views that MariaDB can write through refused writes](updatable_view_refuses_writes.md)
- [An UPDATE that collects its ids in a variable failed](update_collecting_ids_in_variable_fails.md)
- [A stored cast conflicted with the collation of a column](upgraded_table_with_cast_is_unreadable.md)
- [`verify` made a running move fail](verify_fails_running_move.md)
- [`verify` and `restore --in-place` found damage without starting a repair](verify_leaves_damaged_copy_of_old_account.md)
- [`verify --snapshot` could not tell whether an old backup was intact](verify_rejects_backup_older_than_retention.md)
- [`verify` filled the disk and failed other accounts' commits](verify_uses_disk_headroom.md)
- [A view with EXISTS (SELECT t.* ...) was unreadable](view_exists_star_keeps_replaced_alias.md)
- [A VIRTUAL column rejected rows that MariaDB stores](virtual_column_rejects_valid_rows.md)
- [An insert that waited for a gap deadlocked the gap's holder](waiting_insert_deadlocks_gap_holder.md)
- [The write timeout disconnects a reading client, and ignores `net_write_timeout`](write_timeout_disconnects_reading_client.md)
- [A strict `UPDATE` failed on `DATEDIFF` of a zero date column](zero_date_column_fails_strict_update.md)
- [`status --check` passed while an account had one copy](status_check_passes_without_second_copy.md)
- [A size with a fraction was refused](fractional_size_is_refused.md)
- [A snapshot failed on a damaged file that the copy no longer had](snapshot_fails_on_file_that_compaction_replaced.md)

## No bug

- [The test of WAL syncs counted the archive's segments of paused accounts](sync_test_sees_segments_of_paused_accounts.md)
- [In MariaDB, `DEFAULT` can read the previous row's value](default_keyword_reads_previous_row_in_mariadb.md)
- [The tests' firewall cuts a connection between two healthy members](test_firewall_drops_reused_ports.md)
- [An import ended before the test's kill of the source](import_ends_before_source_is_killed.md)
- [The test of the soak's leak check missed its planted leak](leak_test_measures_reused_heap.md)
- [Some alterations recompute `STORED` columns that MariaDB leaves stale](alteration_evaluates_other_expressions.md)
- [A `BIGINT` column between text bounds is compared exactly](bigint_between_fractional_text_is_exact.md)
- [`FIND_IN_SET` respects a `SET` column's binary collation](find_in_set_misses_member_in_other_case.md)
- [Two generated queries differ from MariaDB](generated_queries_differ_in_rare_cases.md)
- [Quotients under `ROLLUP` differ with a join or `DISTINCT`](grouped_quotient_is_rounded.md)
- [`GROUP_CONCAT` of a view's `BIT` column keeps its bytes in a grouped join](joined_bit_column_stays_bytes.md)
- [Two simulator seeds offered an account more load than it could serve](simulated_transaction_exceeds_stall_bound.md)
- [`DAYNAME` in a default has the table's collation](stored_day_name_ignores_session_collation.md)
- [Sorts without an index under `big5` and `latin7` differ from MariaDB](unindexed_big5_and_latin7_sorts_differ.md)
