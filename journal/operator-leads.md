# The leads on the operator's procedures

The independent check of `c7f2cd31` saw each on real processes.

| Lead | Verdict |
|---|---|
| A dead etcd member is invisible | [Fixed](bugs/dead_etcd_member_is_invisible.md) |
| No steps replace a member | They are in `docs/maintenance.md`. `test_documented_replacement_of_a_member` runs them, and then kills another member. |
| A renewal leaves the old certificate on the SQL port | The steps name `[sql]` too. |
| A new authority omits customers, operators and Prometheus | The steps name them. |
| Nothing reloads a certificate | SIGHUP does, and keeps the connections (`test_certificate_reload.py`). |
| `too_few_copies` has no metric, and commits on one disk have no alert | Both have alerts. |
| `status --check` passes while the archive is unwritable | Kept. The rolling restart waits for that check, and must work during an outage of the archive. `archive status --check` and `TenantdbArchiveIsBehind` report it, and the manual says which check covers what. |
| A drain waits without output | [Fixed](bugs/drain_waits_without_reason.md) |
| The package lacks the changelog, and no page names the alerts | The package has it. `docs/monitoring.md` has a row for each alert, which a test checks. |
| Caveats in place of fixes | Those about imports are in [their leads](import-leads.md). Three stay as documented limits, without a new attempt: a server cannot start without etcd, a killed `restore` must be dropped and repeated, and the remedy for wrong checksums may need a second `log discard`. |

## The walk-through

An independent check unpacked the package of `8c9515d7` in six pairs of mount and network namespaces, and followed the manual once, with a writer that lost no row.
The steps for a revocation, a new authority and etcd's quota were incomplete, and now have its corrections. It did not try systemd and apt themselves, S3, NFS,
upgrades, slow disks, damaged change logs, `restore --all --to-time` or interrupted imports. In the package, links between the manual and the README, the changelog or the journal do not resolve.
