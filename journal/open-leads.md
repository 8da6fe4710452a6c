# Unsettled leads

Suspected bugs without a reproducer in the project. Each was read in the code or seen a few times.
[The verdicts](verdicts.md) cover the leads of `f901cce`.

| Area | Lead |
|---|---|
| Transactions | One serial re-execution at `8ac2967` ended with other rows, and its first difference was not kept. It did not recur in 153,000 transactions, nor in 39,195 since [a lost upsert](bugs/ignored_upsert_loses_update_after_key_release.md) was fixed; [two causes that MariaDB shares](interleavings.md) would explain it. |
| | Disjoint updates of 490,000 rows beside a small writer deadlocked in 9 of 28 runs at `30549bb`, probably through lock escalation. |
| Replay | Django's tests got one unexplained error 1213 under failovers, and TCP resets under load gave some too. |
| Upgrade | A session with a new temporary table can get error 1053 in a move to an old server. |
| Servers | Clients stalled for 6.3 s with gateways cut from two of three servers, 5 s after a host lost one of its addresses, and 3.5 s behind a paused relay. Some `move` commands timed out around faults. |
| Backups | `restore --no-replay` failed once during moves, and its message was not kept. It did not recur in 150 restores beside 410 moves among three servers. |
| SQL | A few event loop iterations of the differential test took 10 to 44 ms on an overloaded machine. |
| | Its memory check [fails](independent-checks-0.4.md#the-final-code) with several clients, through `verify`. |
| Import | One rollback under load did not end within 150 s; its single connection may not keep up with the binlog. A large `LOAD DATA` starts again after each move, and never ended under five moves a second. |
| Balancing | With an interval of 300 ms, a stale load reading made the balancer move both of two equal hot accounts. |
| Moves | On one simulated schedule, the move of `MoveTest.AThrottledLargeCommitDoesNotStallTheWritersOfItsRows` was still catching up after 30 s. A move to a disk with syncs of 75 to 200 ms can switch and then fail, because the new owner leaves its degraded disk by a failover. |
| SQL | An unfinished differential run on `417a8ea9` showed two results that `fa871b1` has too, and that were not analyzed. Seed 9101017: `YEARWEEK('0000-01-01', 7)` is −48, and 4294967248 in MariaDB. Seed 9104073: a quotient that prints as 0 equals the text `00 01` only in MariaDB. |
| Tests | The rolling upgrade's tests are skipped without `OLD_TENANTDB`. |
| | `CompactionThatDoesNotFitLeavesNoOutputAndIsRepeated` passes without `count_compaction_write`. `OpenEngineRewritesADamagedManifestOrCurrentFile` injects no failed sync. No test covers the severity that `status` gives an outage with missing history. |

## Which could be a loss or a wrong answer

| Lead | Verdict |
|---|---|
| The serial re-execution | The only one with other rows. It is not reproducible: [the experiments](interleavings.md#serial-re-execution) found two causes that MariaDB shares, and a lost upsert has since been fixed. |
| Errors 1213 and 1053 | Neither. Error 1213 follows a complete rollback, and 1053 claims no outcome. |
| The failed `restore --no-replay` | Neither. It reported its failure, and a restore only reads its source. |
| The import's rollback that did not end | Neither, since it reported no success |
| The stalls, the balancer and the slow moves | They cost time only |
