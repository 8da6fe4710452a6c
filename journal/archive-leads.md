# Leads about the archive and restores

Each row is a suspected bug, with its verdict and what was tried. "Read" means that nothing was run.

| Lead | Verdict |
|---|---|
| Restores forget `--copies 3` | `--all` was already fixed (`test_restore_all_keeps_the_number_of_copies`). [Fixed](bugs/restore_forgets_number_of_copies.md) for `restore NEW`. |
| `restore --all` meets a replaced pack | [Already fixed](bugs/restore_all_reports_replaced_pack_as_lost.md). The seeded test also restores from running clusters. |
| `restore --all` assigns accounts to a draining server | [Fixed](bugs/restore_all_assigns_accounts_to_draining_server.md) |
| A lost, dropped account fails `status --check` and blocks a drain | Reproduced; a gap in the procedure. The account does lack its copy, and its disk may return. Its purge, or the end of its grace period, ended both, and the procedure now has that step. |
| A full volume expires nothing | [Fixed](bugs/full_archive_volume_never_expires.md). `log discard --archive` still needs space for its snapshot. |
| `--all --to-time` refuses `09:00 UTC`, and accepts the future | [Fixed](bugs/restore_all_misreads_target_time.md) |
| SIGTERM does not end a server while the mount hangs | [Fixed](bugs/hanging_archive_blocks_stop.md) |
| `restore --from-account` hangs with the mount | Not reproduced for an account with its whole history: 0.3 s. One with discarded history searches the archive for dropped logins (read). |
| A purge by a 0.3.0 owner writes no tombstone | Not tried: the rolling upgrade starts from 0.4.0. The return to an earlier URL was [already fixed](bugs/purge_during_url_change_misses_new_archive.md). |
| One corrupt read marks an intact segment | [Fixed](bugs/one_corrupt_read_marks_intact_segment.md) |
| A gap hides the earlier history from a running cluster | A limit (read). The commands fail and name the gap, and `restore --all --to-time` reaches the commits before it. No hash links the two sides. |
| An idle account without its only manifest is skipped | No bug: its floor attests it, and it is refused (`test_idle_account_without_its_only_manifest_is_refused`). |
| A pack that goes missing before a restart is not noticed | Reproduced, without a loss. A restore refused the account by name, and its next check wrote the segments. `archive status` never listed the pack. |
| One account's `--to-time` revives dropped accounts | [Fixed](bugs/restore_all_to_time_undoes_later_drop.md) |
| An undecided account without copies can only be purged | Open (read). Its drop needs an owner. `restore --all` into another cluster saves the backup first. |
| History leaves the disks on the evidence of a listing | A limit (read). Each segment is read back when it is written. Reading it again before a trim would only shift the window of later damage. |
| Object Lock refuses uploads | [Fixed](bugs/object_lock_bucket_refuses_uploads.md), against a proxy only |
| NFS caches absent names | Not tried. The deployment guide now requires `lookupcache=positive`. |
| AWS answers 403 for an absent key if listing is limited to the prefix | Reproduced with a proxy that answers so; no loss. A new cluster cannot join the archive, and `archive status --check` fails with the 403. One that had joined uploaded, checked and restored. The manual requires the right to list the bucket. |
| The client library rejects valid GTID events | It concerns the import, and was not examined here. |
| Encrypted archives were never run under faults | `tests/restores/` does that. It found [one bug](bugs/stale_update_archives_former_name.md), which needs no encryption. |
| `restore --snapshot` in the grace period uses old passwords | [Fixed](bugs/snapshot_restore_revives_password_of_dropped_account.md) |
| `restore --all` does not deactivate a login whose name is taken | No bug: the login cannot connect, the command fails and names it, and a repetition activates it once the name is free (`test_login_that_another_account_holds_is_reported_until_it_is_free`). That error no longer skips the lost account's marker. |
| `restore --no-replay` and `verify --snapshot` failed during moves | Not reproduced in 38 runs of each beside 88 moves and commits |
| The lag is too low after two owners lose the archive | A limit (read), see [the lag of a new owner](archive.md#the-lag-of-a-new-owner). `archive status --check` fails anyway, since that owner cannot read the archive. |
| A takeover and `restore --from-account` try only the newest snapshot | [Fixed](bugs/takeover_tries_only_newest_snapshot.md) |
| Two live accounts of one name are resolved silently | A limit (read). The directory allows one holder, so the earlier one was dropped within the lag, or lost. It is omitted, and not restored as dropped. |
| A standby's `log discard` for damage keeps no unarchived commits | No bug (read): the owner has them, and a damaged log cannot supply them. |
| A password returns if 0.4.0 restored the successor | Open (read). That release's `restore --all` wrote neither a marker nor a restore origin, so only a comparison of commit hashes could link the two accounts. It ends with the purge of the lost account. Its swaps are [covered](bugs/restore_all_revives_password_after_swap.md). |
| Packs remain after an account's loss | Reproduced; no bug. They hold the lost account's last commits, and no owner is left to write its segments. |
| A hanging archive holds request slots for accounts with full witnesses | A limit (read). Both lookups of such a check end after 30 s, and later ones fail at once while one is overdue. Only the background classes can wait for that long; urgent role changes have 4,096 slots. |
| A takeover prefers commits that end in a former witness's log to a later snapshot | A limit (read). An owner writes the segments through a snapshot before it, and an erasure's floor excludes the earlier commits. So it needs an unreadable change log, the loss of all copies and an absent former witness. The takeover is repeated every 30 s, and loses nothing. |
| An old disk image is not detected by a segment of the last 30 s | Open (read), as part of [the recent disk image](bugs/known_recent_disk_image_is_not_detected.md). It needs an image that has all packed commits. Closing it costs a listing for each account at each start. |
| An outage outlasts local retention | A limit (read): the alternative is to stop commits. The status names the range. |
| The archive loses an object that the copies have trimmed | A limit: it keeps one copy of each commit. The seeded test requires that a running cluster makes its latest state restorable again. |
| `log discard --archive` leaves deleted rows in its snapshot | [Fixed](bugs/erasure_snapshot_keeps_deleted_rows.md) |
| A new cluster's first upload to SeaweedFS is untested | No bug (read): that delay is reported as lag. The seeded test commits from the start of its S3 clusters. |
| The session histories run without the archive | Outdated: the test no longer turns it off. |
| The first login to a closed, damaged account failed | [Already fixed](bugs/first_login_to_damaged_closed_account_fails.md). The two tests of removed history that changed with it were not reviewed. |
| `verify` fails after the remedy for wrong checksums | [Already fixed](bugs/archive_keeps_wrong_checksums_after_remedy.md); its test passes. |

## The seeded test

`tests/restores/` records each account's name, rows and passwords after every operation, and after every commit beside a move, failover or discard.
A refusal is accepted only for an expired or erased time, or after damage to one of the account's objects or to any pack.
It does not lose all copies of an account; `test_open_restore_bugs.py` covers that.

A second test deletes an object of each kind from a running cluster's archive, and requires a report or a replacement.

A build that omitted renamed accounts and skipped later passwords failed seed 1. `test_checker_finds_each_violation` covers each rule of the checker.
