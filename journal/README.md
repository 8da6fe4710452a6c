# Journal

One entry per design decision: the problem, the options, the measurements and what went wrong.
Figures here belong to the commit and machine that the entry names. The current ones are in
[Performance](../docs/performance.md).

| Area | Entries |
|---|---|
| Correctness | [One file for each bug](bugs/README.md), [the final check of 0.4.1](final-check-0.4.1.md), [the cost of the fixes](cost-of-fixes.md), [verdicts on replication's leads](replication-leads.md), [verdicts on admitted limits and leads](verdicts.md), [interleavings](interleavings.md), [MariaDB's test statements](mariadb-test-statements.md), [suspected storage bugs](storage-leads.md), [unsettled leads](open-leads.md) |
| Verdicts on the leads of 0.4.0 | [Limits](limit-leads.md), [the stop of a dense server](dense-stop.md), [archive](archive-leads.md), [stored programs](program-leads.md), [sessions and locks](session-leads.md), [answers and holes](answer-leads.md), [import](import-leads.md), [the operator's procedures](operator-leads.md), [every known bug](known-bug-verdicts.md) |
| Scope | [Features that were removed before their release](removed-features.md) |
| Reference point | [The targets, met and missed](targets.md), [the `baseline` commit](baseline.md), [faults of the benchmark](benchmark-faults.md), [figures of 0.1.0](figures-0.1.0.md), [every run of `cab679d`](figures-cab679d.md), [figures between the releases](figures-before-0.4.0.md), [figures of 0.4.0](figures-0.4.0.md) |
| Storage | [Engine](engine-choice.md), [dropped tables and level 0](level-0.md), [background I/O](io-scheduler.md), [commit protocol](commit-protocol.md), [the shared checkpoint](shared-checkpoint.md), [speed of the commit path](commit-path-speed.md), [wake-ups of a commit](commit-wake-ups.md), [locks and write sets](transactions.md), [staged transactions](staged-transactions.md), [restore and retention](restore-and-retention.md) |
| Cluster | [Cutover](cutover.md), [the one-message hand-over](one-message-handover.md), [large transactions and old snapshots in a move](carried-state.md), [the stall of a move](move-stall.md), [pacing on a limited link](link-pacing.md), [the cost of a copy](copy-cost.md), [history after the switch](history-after-switch.md), [latency tails](tail-latency.md), [convergence](convergence.md), [leases and failover](leases-and-failover.md), [witnesses and three copies](witnesses.md), [writes that exceed the link](replication-window.md), [backpressure from a replica's store](replica-backpressure.md), [replacing a damaged copy](copy-replacement.md), [reads without a clock](read-confirmation.md), [confirming beside the statement](parallel-confirmation.md), [fast takeover](fast-takeover.md), [failover of many accounts](dense-failover.md), [the cost of idle accounts](idle-accounts.md), [slow standbys](slow-standbys.md), [etcd client](directory-client.md), [rebuilding the directory](directory-rebuild.md), [old files of etcd](rollback-check.md), [dropping an account](account-drop.md), [server identity](server-identity.md), [routes](routing.md), [verification](verification.md), [fleet](fleet.md), [the fleet with an archive](fleet-archive.md), [takeover intents](takeover-intents.md), [what a recovery serves](recovery.md), [locks behind a silent gateway](silent-gateways.md) |
| Speed of moves | Where the time goes [in one move](time-tables.md) and [in the fleet](fleet-time-tables.md), [the stall when CPUs are short](cpu-shortage.md), [the owner's CPU profile](request-cpu.md), [the phases of a copy](copy-phases.md), [an account that fills its link](hot-moves.md), [what moves and drains ask of etcd](drain-requests.md), [clients that wait for a slow etcd](waiting-clients.md) |
| Serving | [Execution model](execution-model.md), [the request path](request-path.md), [CPU cost of a statement](statement-cost.md), [steady-state throughput](steady-state.md), [an abusive tenant](abusive-tenant.md), [overload](overload.md), [resource isolation](resource-isolation.md), [session hand-over](session-handover.md), [sessions after a failover](session-recovery.md), [recovery machines and the kill table](session-machines.md), [stored programs](stored-programs.md), [statements during a move](running-statements.md), [names in repeated statements](name-bindings.md), [writes behind a table replacement](table-replacement-order.md) |
| SQL | [Values](values.md), [variables, instants and frames](late-bound-values.md), [planner and executor](query-planner.md), [plan cache](plan-cache.md), [online DDL](online-ddl.md), [engines, cascades and definers](schema-semantics.md), [verdicts on the differences from MariaDB](mariadb-differences.md), [default variables](account-defaults.md), [application compatibility](application-compatibility.md), [partitions, sequences and large files](partitions-and-sequences.md) |
| Operations | [Limits, failing disks, certificates and installation](operations.md), [importing from MariaDB](import.md), [the binlog](binlog.md), [the archive](archive.md), [restoring in place](in-place-restore.md), [documented limits](documented-limits.md), [maintenance and placement rules](maintenance.md), [moving back to MariaDB](export.md), [replacing a gateway](gateway-replacement.md), [balancing and CPU shares](balancing.md), [support records and roles](support.md) |
| Testing | [Simulator](simulator.md), [black-box faults](fault-testing.md), [soak](soak.md), [differential testing](differential-testing.md), [fuzzing and sanitizers](fuzzing-and-sanitizers.md), [audit of the promises](promise-audit.md) and [that of the first release](promise-audit-first-release.md), [independent checks of 0.4.0](independent-checks-0.4.md) and [the review of its last changes](review-0.4.md), [assumptions about storage](assumptions-storage.md) and about [etcd and the MySQL protocol](assumptions-etcd-mysql.md) |
