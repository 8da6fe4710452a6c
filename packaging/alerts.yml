# Example Prometheus alerting rules. monitoring.md says what to do about each.
groups:
  - name: tenantdb
    rules:
      - alert: TenantdbServerDown
        expr: up{job="tenantdb"} == 0 or tenantdb_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is down or not ready"}
      - alert: TenantdbAccountsNotServing
        expr: tenantdb_accounts_degraded{problem=~"needs_recovery|not_serving"} > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} accounts on {{ $labels.instance }} do not serve"}
      - alert: TenantdbAccountsWithoutStandby
        expr: tenantdb_accounts_degraded{problem=~"no_standby|missing_history|too_few_copies"} > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} accounts on {{ $labels.instance }} lack a copy"}
      - alert: TenantdbAccountsCommittingAlone
        expr: tenantdb_accounts_committing_alone > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} accounts on {{ $labels.instance }} commit on one disk"}
      - alert: TenantdbAccountsDamaged
        expr: tenantdb_accounts_degraded{problem="damaged"} > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} accounts on {{ $labels.instance }} have a damaged copy that no intact one has replaced"}
      - alert: TenantdbDiskDegraded
        expr: tenantdb_disk_degraded > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} gives up accounts: its disk is degraded"}
      - alert: TenantdbCopyQuarantined
        expr: tenantdb_copies_quarantined > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} found damaged files"}
      - alert: TenantdbDirectoryUnavailable
        expr: tenantdb_directory_available == 0 or rate(tenantdb_directory_requests_failed_total[1m]) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot use etcd, so failovers and moves wait"}
      - alert: TenantdbDirectoryMemberDown
        expr: max(tenantdb_directory_members_unavailable{job="tenantdb"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} etcd members are unavailable; see `tenantdb status`"}
      - alert: TenantdbDirectoryNeedsRebuild
        expr: tenantdb_directory_needs_rebuild > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "etcd has lost data: run tenantdb directory rebuild"}
      - alert: TenantdbCopySetAside
        expr: tenantdb_copies_set_aside > 0
        labels: {severity: warning}
        annotations: {summary: "The directory does not explain {{ $value }} copies on {{ $labels.instance }}"}
      - alert: TenantdbDiskLow
        expr: tenantdb_disk_usable_bytes / tenantdb_disk_total_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has less than 15% of its disk left"}
      - alert: TenantdbHistoryRemovedEarly
        expr: increase(tenantdb_change_log_removed_early_bytes_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} removed recent history that a restore may need"}
      - alert: TenantdbSlowWalSyncs
        expr: rate(tenantdb_wal_sync_seconds_total[5m]) / rate(tenantdb_wal_syncs_total[5m]) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "WAL syncs on {{ $labels.instance }} average over 20 ms"}
      - alert: TenantdbDiskHangs
        expr: tenantdb_wal_write_delay_seconds > 5
        labels: {severity: critical}
        annotations: {summary: "A WAL write on {{ $labels.instance }} has lasted {{ $value }} s"}
      - alert: TenantdbFailover
        expr: increase(tenantdb_failovers_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} took over accounts from a silent server"}
      - alert: TenantdbMoveFailed
        expr: increase(tenantdb_moves_failed_total[30m]) > 0
        labels: {severity: warning}
        annotations: {summary: "A move from {{ $labels.instance }} failed"}
      - alert: TenantdbConnectionsRefused
        expr: rate(tenantdb_connections_refused_total[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} refuses connections at a limit"}
      - alert: TenantdbDescriptorsLow
        expr: process_open_fds{job="tenantdb"} / process_max_fds > 0.8
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} uses over 80% of its file descriptors"}
      - alert: TenantdbCertificateExpiresSoon
        expr: tenantdb_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.setting }} of {{ $labels.instance }} expires within 21 days"}
      - alert: TenantdbArchiveIsBehind
        expr: tenantdb_archive_lag_seconds > 60 or tenantdb_archive_problems > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The archive lacks commits of {{ $labels.instance }}; see `tenantdb archive status`"}
