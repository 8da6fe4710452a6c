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
| SQL | Under `foreign_key_checks=0`, or if one statement makes both columns nullable, error 1833 for a self-referencing cascade differed from MariaDB. Dropping a clustered key that a self-reference needs gives error 1553, where MariaDB gives 1025 or succeeds. |
| | MariaDB substitutes an equality's constant into other conditions, so `rate = 0.1 AND rate IN (0.1, 5)` matches a `FLOAT(7,3)` only there. |
| | A few event loop iterations of the differential test took 10 to 44 ms on an overloaded machine. |
| Restores | One random schedule of in-place restores that [repeated an id](bugs/restore_after_swap_across_databases_reissues_ids.md) was not read or kept. By reading, the cause of the other two remains where `DROP DATABASE` removed the table, since that commit lists no tables. |
| Moves | With one copy and a gateway cut off from both servers, one of three moves gave error 1213. Throttled writers under `LOCK TABLES` stalled for 4.4 s. |
| | Under heavy CPU steal, one benchmark move [stalled for 42 s](cost-of-fixes.md), and one of `f901cce` for 13 s. |
| Simulator | Seed 201213 near `b08a116` never converges: with one copy, a candidate holds commits of a replaced process, and the simulated operator does not discard it. Seed 5017 at `842ccf1` ends with a witness that cannot prove its log complete, which that operator does not handle either. Neither showed a loss. |
| Shared checkpoint | An orderly stop writes up to a day's small commits of all copies. It took 17 to 30 s for 5,000 before its concurrency was raised, and was not timed at 25,000 against the unit's 120 s. |
| Witnesses | After a server has failed, it is not chosen as a witness for up to 16 s, even once it is back. In a cluster of three, a further failure in that time makes the owner commit alone, against P6. |
| | `directory rebuild` leaves an account undecided while the server of its witness or of its removed standby is absent. |
| Tests | The rolling upgrade's tests are skipped without `OLD_TENANTDB`. |
| | `CompactionThatDoesNotFitLeavesNoOutputAndIsRepeated` passes without `count_compaction_write`. `OpenEngineRewritesADamagedManifestOrCurrentFile` injects no failed sync. No test covers the severity that `status` gives an outage with missing history. |
