# Unsettled leads

Suspected bugs without a reproducer in the project. Each was read in the code or seen a few times.
[The verdicts](verdicts.md) cover the leads of `f901cce`.

| Area | Lead |
|---|---|
| Transactions | One serial re-execution at `8ac2967` ended with other rows, and its first difference was not kept. It did not recur in 153,000 transactions, nor in 39,195 since [a lost upsert](bugs/ignored_upsert_loses_update_after_key_release.md) was fixed; [two causes that MariaDB shares](interleavings.md) would explain it. |
| | Disjoint updates of 490,000 rows beside a small writer deadlocked in 9 of 28 runs at `30549bb`, probably through lock escalation. |
| Replay | Django's tests got one unexplained error 1213 under failovers, and TCP resets under load gave some too. |
| Upgrade | A session with a new temporary table can get error 1053 in a move to an old server. |
| Servers | Clients stalled for 5 s after a host lost one of its addresses, and for 3.5 s behind a paused relay. Some `move` commands timed out around faults. |
| Backups | `restore --no-replay` failed once during moves, and its message was not kept. It did not recur in 150 restores beside 410 moves among three servers. |
| SQL | A few event loop iterations of the differential test took 10 to 44 ms on an overloaded machine. |
| | Its memory check [fails](independent-checks-0.4.md#the-final-code) with several clients, through `verify`. |
| Import | A non-ASCII `COMMENT` of a latin1 routine or event, `--skip-character-set-client-handshake`, `--on-switch` before the source is identified, and `FLUSH TABLES WITH READ LOCK` during the seal are not handled, by reading. |
| Moves | A move to a disk with syncs of 75 to 200 ms can switch and then fail, because the new owner leaves its degraded disk by a failover. |
| SQL | An unfinished differential run on `417a8ea9` showed two results that `fa871b1` has too, and that were not analyzed. Seed 9101017: `YEARWEEK('0000-01-01', 7)` is −48, and 4294967248 in MariaDB. Seed 9104073: a quotient that prints as 0 equals the text `00 01` only in MariaDB. |
| Archive | A real gap hides the earlier history from a running cluster. The lag is too low if two successive owners lose the archive at different times. A witness's takeover and `restore --from-account` try only the newest snapshot. |
| | Two live accounts of one name are resolved silently, by time. A standby's `log discard` for damage keeps no unarchived commits. A password returns if 0.4.0 has restored the account's successor. |
| | After all servers restart, the lag falsely shows 5 to 62 s for about 2 s. |
| | Packs once remained 60 s after an account's loss, with `archive.pack_age` at 1 s. |
| Witnesses | The earlier leads have [verdicts](replication-leads.md). These are from reading: |
| | While the archive hangs, each account with a full witness holds one of the `ActorScheduler`'s request slots for up to 30 s, which could delay idle accounts. Later checks fail at once, but the comparison of the hash has no timeout of its own. |
| | A takeover from the archive prefers uploaded commits that end in a former witness's log to a later snapshot, and stops if that witness is down. It needs a snapshot ahead of the uploaded commits. |
| | With `allow_commits_alone = false`, witnesses that repeatedly fail while they inherit commits beyond the predecessor's sequence all stay in the record. |
| | Several logs of one account that exceed `max_witness_bytes` only together may fill a disk and never be released. |
| Failover | The check for old files of etcd adds about 1 s when the owner, etcd's leader and a third server are silent: stalls of 1.86 to 2.14 s. 25% packet loss stalled clients for 5.6 s. |
| | A new owner does not know a transaction until its gateway replays it, so a trim may remove its history first. [Error 1213 just after a link returns](fault-testing.md#open-error-1213-in-a-move-just-after-a-link-returns) was seen once. |
| Overload | One of 14 runs of 50 moves on a busy link lost a standby, on an overloaded machine and without logs. A hand-over to a standby timed out on full links in one simulator seed without faults, and two others stalled for up to 2.25 s at the end of a move; see [the sweep](replication-window.md#the-simulators-check). |
| Moves | By reading, a hand-over still changes roles if a full link holds the destination's attach for over a second, or if etcd also stores nothing for 0.4 s. On simulated links of 2 MB/s that neighbours fill with commits of 200 kB to 1 MB, moves to a standby failed after 60 s without a change of roles. |
| | By count, [a move fails](hot-moves.md) if one commit of each writing connection adds up to over 0.75 s of the link. An orderly stop often takes 6 s longer than its hand-overs, also at `f6c4969b`. |
| | A move at 50 Mbit/s with 40 large writers failed once with "does not catch up". A drain behind an etcd with a round trip of 300 ms moves only about 150 idle accounts a second. |
| Fleet | After false takeovers on `0ffc2a4c`, about 60,000 standbys and 57 owners that no record named stayed on their servers for over 12 minutes; on `f6c4969b` the counts ended equal. By reading, the one record that is sent after a removal was lost, and a standby never reads its record. No such owner served. |
| | A machine without CPU time refuses TLS handshakes for tens of seconds, and loses most of its accounts. |
| Backups | `verify --snapshot` failed twice during moves at `6ef244d5`. |
| SQL | Seen once each, and not analyzed: a grouped `MAX` drops `ZEROFILL`; a multi-table `DELETE` lacks error 1093; a writing `IN (subquery)` or a recursive `UNION` gets error 1037 instead of continuing on disk; `ALTER EVENT` with `STARTS` after the old `ENDS` gets error 1589; an executed `SET STATEMENT last_insert_id` persists. |
| | MariaDB gave error 1048 for an explicit NULL in a `NOT NULL` `ENUM` whose trigger read a generated column of it, and tenantdb did not. After an import, views work whose definer matches no login at the source. |
| | `TYPE OF` has no privilege check. `get_range_size` keeps a reference to a `thread_local` across a read that can change threads. |
| Tests | MariaDB itself once answered `DROP DATABASE` with "Directory not empty" in the differential test with audit triggers. |
| | The rolling upgrade's tests are skipped without `OLD_TENANTDB`. |
| | `CompactionThatDoesNotFitLeavesNoOutputAndIsRepeated` passes without `count_compaction_write`. `OpenEngineRewritesADamagedManifestOrCurrentFile` injects no failed sync. No test covers the severity that `status` gives an outage with missing history. |

## Which could be a loss or a wrong answer

| Lead | Verdict |
|---|---|
| The serial re-execution | The only one with other rows. It is not reproducible: [the experiments](interleavings.md#serial-re-execution) found two causes that MariaDB shares, and a lost upsert has since been fixed. |
| Errors 1213 and 1053 | Neither. Error 1213 follows a complete rollback, and 1053 claims no outcome. |
| The failed `restore --no-replay` | Neither. It reported its failure, and a restore only reads its source. |
| The stalls and the slow moves | They cost time only |
