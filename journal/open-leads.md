# Unsettled leads

Suspected bugs without a reproducer in the project. Each was read in the code or seen a few times.
[The index](README.md) lists the verdicts on the settled ones.

| Area | Lead |
|---|---|
| Transactions | One serial re-execution at `8ac2967` ended with other rows, and its first difference was not kept. It did not recur in 153,000 transactions, nor in 39,195 since [a lost upsert](bugs/ignored_upsert_loses_update_after_key_release.md) was fixed; [two causes that MariaDB shares](interleavings.md) would explain it. |
| Replay | Django's tests got one unexplained error 1213 under failovers, and TCP resets under load gave some too. |
| Servers | Clients stalled for 5 s after a host lost one of its addresses, and for 3.5 s behind a paused relay. Some `move` commands timed out around faults. |
| SQL | A few event loop iterations of the differential test took 10 to 44 ms on an overloaded machine. |
| | Its memory check [fails](independent-checks-0.4.md#the-final-code) with several clients, through `verify`. |
| Moves | A move to a disk with syncs of 75 to 200 ms can switch and then fail, because the new owner leaves its degraded disk by a failover. |
| Import | MariaDB 10.6 and 11.x are untested as a source. A role with `SELECT, DROP ON *.*` counts as an administrator's, even if `PUBLIC` has it, so its `TRUNCATE` passes the seal. |
| Recovery | Untested: a witness of 0.4.0 that has attached but lacks the commits, a full disk since the second round of fixes, and an owner that returns after a failed recovery has fenced its witness. |
| Takeovers | With three copies, two restarts of both standbys left takeovers incomplete. In the fleet's loss of all power, one server marked 33 accounts `commits_alone` while another still ran. |
| Clients | One call lost its session under mixed faults with `KILL QUERY`. JDBC's `setQueryTimeout` makes a `CALL` that is not prepared on the server fail with error 1235. Perl's prepared `CALL` returned neither rows nor its signalled error. The handshake's collation 255 gives a `NO PAD` collation. `CHECK TABLE` accepts an invalid view. |
| Archive | After a loss of etcd's data and the recovery of an older lineage, the lag once did not reach 0 within 10 s. A server that joins after a rebuild claimed an unmounted archive directory once. With `min_staged_size=1`, reading one small account's history took 2.5 minutes, and a full disk gave error 1030. |
| Failover | The check for old files of etcd adds about 1 s when the owner, etcd's leader and a third server are silent: stalls of 1.86 to 2.14 s. 25% packet loss stalled clients for 5.6 s. |
| Overload | One of 14 runs of 50 moves on a busy link lost a standby, on an overloaded machine and without logs. A hand-over to a standby timed out on full links in one simulator seed without faults, and two others stalled for up to 2.25 s at the end of a move; see [the sweep](replication-window.md#the-simulators-check). |
| | With 1% loss on a saturated link of 50 Mbit/s, three runs removed healthy standbys, and one had false takeovers. |
| | In a cluster with 0.4.0: one error 1213 after a move and a lost reply, and stalls of 8.5 s when a gateway reached only one server. |
| | Clients stalled for up to 9.7 s under consecutive cuts and pauses. Under churn and moves, disks of 170 MB ran out of space, and statements got error 1030. |
| Moves | By reading, a hand-over still changes roles if a full link holds the destination's attach for over a second, or if etcd also stores nothing for 0.4 s. On simulated links of 2 MB/s that neighbours fill with commits of 200 kB to 1 MB, moves to a standby failed after 60 s without a change of roles. |
| | By count, [a move fails](hot-moves.md) if one commit of each writing connection adds up to over 0.75 s of the link. |
| | A move at 50 Mbit/s with 40 large writers failed once with "does not catch up". A drain behind an etcd with a round trip of 300 ms moves only about 150 idle accounts a second. |
| Speed | `b1cb0657` had three long waits of 173 to 276 ms without steal, and `c7f2cd31` none. [Moves and writes through a gateway may be about 10% slower](cost-of-fixes.md) since `6337062d`, and [the largest move](time-tables.md) may have regressed before. Neither is traced. |
| Witnesses | 0.4.0 may carry `disk_first_incarnation` onto a replaced disk as an unknown field, which would mislead `may_have_lost_log`. |
| Fleet | A machine that is silent for 1.3 to 1.9 s is then saturated for 3 to 6 s, and [loses a third to half of its accounts](fleet-archive.md). One sample of the archive's lag was 831 s after such a freeze. |
| | A takeover read about 1,070 pack indexes of an archive that was 3 minutes old; an older one is unmeasured. `restore --all` makes about three reads and a write to etcd for each existing account. |
| Tests | MariaDB itself once answered `DROP DATABASE` with "Directory not empty" in the differential test with audit triggers. |
| | The rolling upgrade's tests are skipped without `OLD_TENANTDB`. |
| | `CompactionThatDoesNotFitLeavesNoOutputAndIsRepeated` passes without `count_compaction_write`. `OpenEngineRewritesADamagedManifestOrCurrentFile` injects no failed sync. No test covers the severity that `status` gives an outage with missing history. |

## Which could be a loss or a wrong answer

| Lead | Verdict |
|---|---|
| The serial re-execution | The only one with other rows. It is not reproducible: [the experiments](interleavings.md#serial-re-execution) found two causes that MariaDB shares, and a lost upsert has since been fixed. |
| Errors 1213 and 1053 | Neither. Error 1213 follows a complete rollback, and 1053 claims no outcome. |
| The stalls and the slow moves | They cost time only |
