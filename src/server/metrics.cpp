#include "server/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>
#include <sys/resource.h>

#include <algorithm>
#include <filesystem>

#include "base/iteration_monitor.h"
#include "base/resources/process_memory.h"
#include "server/version.h"

namespace tenantdb::server {
namespace {

using prometheus::MetricType;

class MetricList {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  void add_counter(const char* name, const char* help, auto value) {
    families_.push_back({name, help, MetricType::Counter});
    families_.back().metric.emplace_back().counter.value = static_cast<double>(value);
  }

  // Consecutive calls with one name form one family.
  void add_gauge(const char* name, const char* help, auto value, Labels labels = {}) {
    if (families_.empty() || families_.back().name != name) {
      families_.push_back({name, help, MetricType::Gauge});
    }
    prometheus::ClientMetric& metric = families_.back().metric.emplace_back();
    metric.label = std::move(labels);
    metric.gauge.value = static_cast<double>(value);
  }

  std::string format() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  std::vector<prometheus::MetricFamily> families_;
};

double convert_to_seconds(const timeval& time) {
  return to_seconds(std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec));
}

}  // namespace

std::string format_process_metrics(bool is_ready) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  rlimit descriptor_limit{};
  getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  std::error_code error;
  const std::filesystem::directory_iterator descriptors("/proc/self/fd", error);

  MetricList metrics;
  metrics.add_gauge("tenantdb_build_info", "The version.", 1, {{"version", get_version()}});
  metrics.add_gauge("tenantdb_ready", "Whether the process serves clients.", is_ready);
  metrics.add_counter("process_cpu_seconds_total", "User and system CPU time.",
                      convert_to_seconds(usage.ru_utime) + convert_to_seconds(usage.ru_stime));
  metrics.add_gauge("process_resident_memory_bytes", "Resident memory.", read_resident_bytes());
  metrics.add_gauge("process_open_fds", "Open file descriptors.", std::distance(descriptors, {}));
  metrics.add_gauge("process_max_fds", "The limit of file descriptors.", descriptor_limit.rlim_cur);
  return metrics.format();
}

std::string format_certificate_metrics(const CertificateExpiries& expiries) {
  MetricList metrics;
  for (const auto& [setting, expiry] : expiries) {
    metrics.add_gauge("tenantdb_certificate_expiry_timestamp_seconds",
                      "When the first certificate expires, of those loaded from a setting's file.",
                      expiry.time_since_epoch().count(), {{"setting", setting}});
  }
  return metrics.format();
}

std::string format_isolation_metrics(const ResourceStatistics& statistics) {
  const IterationStatistics iterations = get_iteration_statistics();
  MetricList metrics;
  metrics.add_counter("tenantdb_long_loop_iterations_total", "Event loop iterations over 10 ms.",
                      iterations.long_count);
  metrics.add_counter("tenantdb_cpu_bound_loop_iterations_total",
                      "Event loop iterations that used over 10 ms of CPU time.",
                      iterations.cpu_bound_count);
  metrics.add_counter("tenantdb_cpu_bound_loop_seconds_total", "The CPU time of those iterations.",
                      to_seconds(iterations.cpu_bound_time));
  metrics.add_gauge("tenantdb_long_requests", "Requests that continue on worker threads.",
                    statistics.worker_count);
  metrics.add_gauge("tenantdb_session_memory_bytes", "Memory that is charged to sessions.",
                    statistics.memory_bytes);
  metrics.add_gauge("tenantdb_session_memory_peak_bytes", "Its highest value since the start.",
                    statistics.peak_memory_bytes);
  metrics.add_gauge("tenantdb_session_memory_budget_bytes",
                    "The sessions' share of limits.server_memory.", statistics.memory_budget_bytes);
  metrics.add_counter("tenantdb_memory_evictions_total",
                      "Statements and sessions ended at limits.server_memory.",
                      statistics.eviction_count);
  return metrics.format();
}

std::string format_sql_metrics(const mysql::ServerStatistics& statistics) {
  MetricList metrics;
  metrics.add_gauge("tenantdb_connections", "Open client connections.",
                    statistics.open_connection_count);
  metrics.add_gauge("tenantdb_sessions", "Sessions that run here, from any gateway.",
                    statistics.open_session_count);
  metrics.add_counter("tenantdb_connections_accepted_total", "Accepted client connections.",
                      statistics.accepted_connection_count);
  metrics.add_counter("tenantdb_connections_refused_total", "Connections refused by a limit.",
                      statistics.refused_connection_count);
  metrics.add_counter("tenantdb_logins_failed_total", "Failed logins.",
                      statistics.failed_login_count);
  metrics.add_counter("tenantdb_statements_total", "Statements that ran here.",
                      statistics.statement_count);
  metrics.add_counter("tenantdb_statements_failed_total", "Statements that returned an error.",
                      statistics.failed_statement_count);
  metrics.add_counter("tenantdb_slow_queries_total", "Statements above the slow query threshold.",
                      statistics.slow_query_count);
  metrics.add_counter("tenantdb_requests_forwarded_total", "Requests sent to another server.",
                      statistics.forwarded_request_count);
  metrics.add_counter("tenantdb_parallel_confirmations_total",
                      "Replies that this gateway has confirmed in place of the owner.",
                      statistics.parallel_confirmation_count);
  metrics.add_counter("tenantdb_statements_deferred_total",
                      "Statements that this gateway has answered, and sent with the next one.",
                      statistics.deferred_statement_count);
  metrics.add_counter("tenantdb_sessions_resumed_total", "Sessions resumed on a new owner.",
                      statistics.resumed_session_count);
  metrics.add_counter("tenantdb_connection_migrations_total",
                      "Connections that left a saturated event loop for another.",
                      statistics.loop_migration_count);
  metrics.add_counter("tenantdb_commits_recovered_total",
                      "Commits whose lost reply was found in the log.",
                      statistics.recovered_commit_count);
  metrics.add_counter("tenantdb_transactions_replayed_total",
                      "Open transactions that a replay restored.",
                      statistics.replayed_transaction_count);
  metrics.add_counter("tenantdb_transactions_lost_total",
                      "Open transactions that could not be replayed.",
                      statistics.lost_transaction_count);
  metrics.add_counter("tenantdb_unknown_outcomes_total",
                      "Connections dropped because a commit was in doubt.",
                      statistics.unknown_outcome_count);
  return metrics.format();
}

std::string format_directory_metrics(const cluster::DirectoryHealth& health, bool is_available,
                                     std::size_t unavailable_member_count,
                                     std::size_t unexplained_copy_count) {
  MetricList metrics;
  metrics.add_gauge("tenantdb_directory_available", "Whether this process can use etcd.",
                    is_available);
  metrics.add_gauge(
      "tenantdb_directory_members_unavailable",
      "etcd members that did not answer their last probe, or had no leader or an alarm.",
      unavailable_member_count);
  metrics.add_gauge("tenantdb_directory_needs_rebuild", "Whether etcd has lost data.",
                    health.needs_rebuild);
  metrics.add_counter("tenantdb_directory_requests_failed_total", "Failed requests to etcd.",
                      health.failure_count);
  metrics.add_gauge("tenantdb_copies_set_aside",
                    "Account copies that the directory does not explain.", unexplained_copy_count);
  return metrics.format();
}

std::string format_archive_metrics(const archive::ArchiveStatus& status) {
  MetricList metrics;
  const auto problem_count = std::ranges::count_if(
      status.accounts, [](const auto& account) { return !account.problem.empty(); });
  metrics.add_gauge("tenantdb_archive_lag_seconds",
                    "The age of the oldest commit that the archive lacks.", to_seconds(status.lag));
  metrics.add_gauge("tenantdb_archive_problems", "The problems that `archive status` lists.",
                    static_cast<double>(problem_count + (status.problem.empty() ? 0 : 1)));
  metrics.add_counter("tenantdb_archive_uploaded_bytes_total", "Bytes written to the archive.",
                      status.uploaded_bytes);
  return metrics.format();
}

std::string format_storage_metrics(const txn::StoreStatistics& statistics) {
  MetricList metrics;
  metrics.add_counter("tenantdb_commits_total", "Commits.", statistics.commit_count);
  metrics.add_counter("tenantdb_wal_syncs_total", "WAL syncs.", statistics.wal_sync_count);
  metrics.add_counter("tenantdb_wal_sync_seconds_total", "Time in WAL writes and syncs.",
                      to_seconds(statistics.wal_sync_time));
  metrics.add_gauge("tenantdb_io_window_bytes", "The most background I/O that may be in flight.",
                    statistics.io_window_bytes);
  metrics.add_counter("tenantdb_io_wait_seconds_total",
                      "Time for which background I/O has yielded to commits.",
                      to_seconds(statistics.io_wait_time));
  metrics.add_gauge("tenantdb_wal_write_delay_seconds",
                    "How long the current WAL write has lasted.",
                    to_seconds(statistics.wal_write_delay));
  metrics.add_counter("tenantdb_wal_written_bytes_total", "Bytes written to the WAL.",
                      statistics.wal_written_bytes);
  metrics.add_gauge("tenantdb_wal_recovery_bytes", "WAL bytes since the last checkpoint.",
                    statistics.wal_bytes_since_checkpoint);
  metrics.add_counter("tenantdb_checkpoints_total", "Checkpoints.", statistics.checkpoint_count);
  metrics.add_gauge("tenantdb_copies_open", "Account copies that are open.", statistics.open_count);
  metrics.add_counter("tenantdb_copies_evicted_total", "Copies that a budget has closed.",
                      statistics.eviction_count);
  metrics.add_gauge("tenantdb_shared_checkpoint_bytes", "Unflushed records in shared files.",
                    statistics.shared_checkpoint_bytes);
  metrics.add_gauge("tenantdb_copies_quarantined", "Account copies that are damaged.",
                    statistics.quarantined_count);
  metrics.add_gauge("tenantdb_change_log_bytes", "The size of all change logs.",
                    statistics.log_bytes);
  metrics.add_counter("tenantdb_change_log_removed_early_bytes_total",
                      "History that was removed before change_log.min_age.",
                      statistics.log_bytes_removed_early);
  metrics.add_gauge("tenantdb_pinned_bytes", "Change log bytes that retention may not remove.",
                    statistics.pinned_bytes);
  metrics.add_gauge("tenantdb_disk_total_bytes", "The size of the file system.",
                    statistics.disk_total_bytes);
  metrics.add_gauge("tenantdb_disk_reserved_bytes", "Disk space reserved for transfers.",
                    statistics.disk_reserved_bytes);
  metrics.add_gauge("tenantdb_disk_usable_bytes", "Disk space left for commits and transfers.",
                    statistics.disk_usable_bytes);
  const engine::EnvironmentStatistics& engine = statistics.engine;
  for (const auto& [use, byte_count] : {std::pair("memtables", engine.memtable_bytes),
                                        {"pinned_memtables", engine.retired_memtable_bytes},
                                        {"block_cache", engine.block_cache_bytes},
                                        {"row_cache", engine.row_cache_bytes},
                                        {"range_cache", engine.range_cache_bytes}}) {
    metrics.add_gauge("tenantdb_engine_memory_bytes", "Memory of the storage engine.", byte_count,
                      {{"use", use}});
  }
  metrics.add_counter("tenantdb_engine_flushes_total", "Memtable flushes.", engine.flush_count);
  metrics.add_counter("tenantdb_engine_compactions_total", "Compactions.", engine.compaction_count);
  metrics.add_counter("tenantdb_engine_disk_reads_total", "Reads that missed the caches.",
                      engine.disk_read_count);
  return metrics.format();
}

std::string format_cluster_metrics(const CopySummary& copies,
                                   const std::vector<cluster::MoveStatus>& moves,
                                   const cluster::NodeStatistics& statistics) {
  MetricList metrics;
  for (const auto& [role, count] : {std::pair("owner", copies.owner_count),
                                    {"standby", copies.standby_count},
                                    {"candidate", copies.candidate_count},
                                    {"retired", copies.retired_count}}) {
    metrics.add_gauge("tenantdb_copies", "Account copies on this server.", count, {{"role", role}});
  }
  for (const char* problem : {"needs_recovery", "not_serving", "damaged", "no_standby",
                              "too_few_copies", "missing_history"}) {
    metrics.add_gauge(
        "tenantdb_accounts_degraded",
        "Accounts that do not serve here, have a damaged copy here, or lack a copy.",
        std::ranges::count(copies.degraded_accounts, problem, &DegradedAccount::problem),
        {{"problem", problem}});
  }
  using cluster::MovePhase;
  for (const MovePhase phase :
       {MovePhase::kQueued, MovePhase::kCopying, MovePhase::kCatchingUp, MovePhase::kSwitching}) {
    metrics.add_gauge("tenantdb_moves", "Running moves from this server.",
                      std::ranges::count(moves, phase, &cluster::MoveStatus::phase),
                      {{"state", std::string(cluster::get_phase_name(phase))}});
  }
  const cluster::MoveTotals& totals = statistics.moves;
  metrics.add_counter("tenantdb_moves_completed_total", "Completed moves.", totals.completed_count);
  metrics.add_counter("tenantdb_moves_cancelled_total", "Cancelled moves.", totals.cancelled_count);
  metrics.add_counter("tenantdb_moves_failed_total", "Failed moves.", totals.failed_count);
  metrics.add_counter("tenantdb_move_write_pause_seconds_total", "The write pauses of all moves.",
                      to_seconds(totals.total_write_pause));
  metrics.add_gauge("tenantdb_move_write_pause_max_seconds", "The longest pause since the start.",
                    to_seconds(totals.max_write_pause));
  metrics.add_counter("tenantdb_transfer_sent_bytes_total", "Bytes sent to build new copies.",
                      statistics.sent_bytes);
  metrics.add_counter("tenantdb_failovers_total", "Accounts taken over from a silent owner.",
                      statistics.failover_count);
  metrics.add_counter("tenantdb_standby_removals_total", "Standbys removed as silent or slow.",
                      statistics.standby_removal_count);
  metrics.add_gauge("tenantdb_witnesses", "Accounts whose witness is on this server.",
                    statistics.witness_count);
  metrics.add_gauge("tenantdb_accounts_committing_alone",
                    "Owned accounts whose commits are on one disk.", copies.alone_count);
  metrics.add_gauge("tenantdb_disk_degraded", "1 while the disk is slow, failing or full.",
                    statistics.disk_problem.empty() ? 0 : 1);
  return metrics.format();
}

}  // namespace tenantdb::server
