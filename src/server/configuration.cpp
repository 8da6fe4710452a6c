#include "server/configuration.h"

#include <sys/un.h>

#include <cstdlib>
#include <cstring>

#include <absl/strings/match.h>

#include "base/resources/process_memory.h"
#include "cluster/directory/records.h"
#include "server/units.h"

namespace tenantdb::server {
namespace {

constexpr std::uint64_t kKiB = 1 << 10;
constexpr std::uint64_t kMiB = 1 << 20;
constexpr std::uint64_t kMinServerMemoryBytes = 256 * kMiB;
// With less, caches of the default size shrink in proportion.
constexpr std::uint64_t kMemoryForDefaultCaches = 4096 * kMiB;
constexpr std::int64_t kMaxCount = 1'000'000;

void bind_process_settings(Settings& settings, Configuration& configuration) {
  settings.add_text("name", configuration.name,
                    "The server's name, unique in the cluster. Required, except for a gateway.");
  settings.add_path("data_directory", configuration.store.directory,
                    "Where the server keeps its data. Required, except for a gateway.");
  settings.add_text("zone", configuration.zone,
                    "The failure domain, such as a rack. Standbys are placed in other zones.");
  settings.add_integer("threads", configuration.thread_count, 0, 1024,
                       "The number of event loop threads; 0 selects one for each CPU.");
  settings.add_flag("pin_threads", configuration.pins_threads,
                    "Binds each event loop to its own CPU, if there is one loop for each CPU.");
  settings.add_flag("real_time_priority", configuration.uses_real_time_priority,
                    "Lets a server with one event loop for each CPU run them with SCHED_RR, up "
                    "to a load of 80%.");
  settings.add_duration(
      "busy_poll", configuration.busy_poll_time, 0s,
      "How long an event loop polls before it sleeps. \"1ms\" lowers latency, but uses idle CPUs.");
  settings.add_duration("handover_timeout", configuration.handover_timeout, 0s,
                        "How long SIGTERM waits for the accounts to move to their standbys.");
}

void bind_endpoint(Settings& settings, const std::string& section, Endpoint& endpoint,
                   const std::string& purpose) {
  settings.add_address(section + ".listen", endpoint.listen, "The address for " + purpose + ".");
  settings.add_address(section + ".advertise", endpoint.advertise,
                       "The address that others use, if it differs from `listen`.");
}

void bind_sql_settings(Settings& settings, Configuration& configuration) {
  mysql::ServerOptions& options = configuration.mysql;
  bind_endpoint(settings, "sql", configuration.sql_endpoint, "MySQL clients");
  settings.add_path("sql.socket", configuration.sql_socket, "A Unix socket for MySQL clients.");
  settings.add_path("sql.certificate", configuration.sql_tls.certificate,
                    "The PEM certificate chain that enables TLS for MySQL clients.");
  settings.add_path("sql.private_key", configuration.sql_tls.private_key,
                    "The PEM private key of `certificate`.");
  settings.add_flag("sql.require_tls", options.require_tls,
                    "Whether to refuse logins without TLS, except on the Unix socket.");
  settings.add_integer(
      "sql.max_connections", options.max_connections, 1, kMaxCount,
      "The most client connections to this process and sessions forwarded to it, together.");
  settings.add_byte_count("sql.max_allowed_packet", configuration.sql.max_allowed_packet, kKiB,
                          "The largest statement.");
  settings.add_integer("sql.max_prepared_statements", options.max_prepared_statements, 0, kMaxCount,
                       "The most prepared statements of one connection.");
  settings.add_integer("sql.wait_timeout", configuration.sql.wait_timeout_seconds, 1, 31'536'000,
                       "The seconds after which an idle connection is closed.");
  settings.add_duration("sql.handshake_timeout", options.handshake_timeout, 1ms,
                        "How long a client may take to log in.");
  settings.add_duration("sql.read_timeout", options.read_timeout, 1ms,
                        "How long a client may stall in the middle of a packet.");
  settings.add_duration("sql.write_timeout", options.write_timeout, 1ms,
                        "How long a client may leave a reply unread.");
  settings.add_duration("sql.max_write_timeout", options.max_write_timeout, 0s,
                        "A session's net_write_timeout extends write_timeout up to this.");
  settings.add_duration("sql.routing_timeout", options.routing_timeout, 1ms,
                        "How long a statement waits while its account has no reachable owner.");
  settings.add_duration("sql.max_login_backlog", options.max_login_backlog, 1ms,
                        "After 3 s of overload, logins get error 1040 while those that wait would "
                        "take longer than this to admit.");
  settings.add_duration("sql.drain_timeout", options.drain_timeout, 0s,
                        "How long a stop waits for running statements and open transactions.");
  settings.add_path("sql.cursor_directory", options.cursor_directory,
                    "Holds the results of large server-side cursors, in unnamed files.");
  settings.add_duration("sql.slow_query_threshold", options.slow_query_threshold, 1us,
                        "Statements that take longer are logged, without their literals.");
}

void bind_account_defaults(Settings& settings, sql::NewAccountDefaults& defaults) {
  settings.add_text("account_defaults.time_zone", defaults.time_zone,
                    "The default time_zone of each account that this server creates; SYSTEM is "
                    "UTC. The account keeps these defaults on every server, and changes them with "
                    "SET GLOBAL.");
  settings.add_text("account_defaults.sql_mode", defaults.sql_mode, "Its default sql_mode.");
  settings.add_text("account_defaults.character_set", defaults.character_set,
                    "Its character_set_server, which new databases get. If empty, it is that of "
                    "`collation`, or utf8mb4.");
  settings.add_text("account_defaults.collation", defaults.collation,
                    "Its collation_server. If empty, it is the character set's default.");
}

void bind_server_memory(Settings& settings, std::optional<std::uint64_t>& limit) {
  settings.add_parsed_text(
      "limits.server_memory", [&limit] { return limit ? format_exact_byte_count(*limit) : "auto"; },
      [&limit](const std::string& text) -> Result<void> {
        limit.reset();
        if (!absl::EqualsIgnoreCase(text, "auto")) {
          TDB_ASSIGN(limit, parse_byte_count(text));
        }
        if (limit && *limit < kMinServerMemoryBytes) {
          return make_error(ErrorCode::kInvalidArgument, "expected auto or at least {}, found {}",
                            format_exact_byte_count(kMinServerMemoryBytes), text);
        }
        return {};
      },
      "The most memory of this process; auto is 80% of the machine's memory or of its cgroup's "
      "limit. Sessions may use half. Beyond that, the largest statement of the largest account "
      "fails.");
}

void bind_limit_settings(Settings& settings, Configuration& configuration) {
  sql::SqlOptions& options = configuration.sql;
  bind_server_memory(settings, configuration.server_memory_bytes);
  settings.add_integer("limits.connections", options.max_connections, 1, kMaxCount,
                       "The default for the most connections of one account.");
  settings.add_duration(
      "limits.statement_time", options.max_statement_time, 0s,
      "The default for the longest statement; 0 removes the limit. It restarts with each MiB of "
      "the result, and does not apply to ALTER TABLE and the like.");
  settings.add_byte_count("limits.query_memory", options.max_query_memory_bytes, kMiB,
                          "The default for the most memory of one statement. An account's "
                          "statements together may use eight times as much.");
  settings.add_byte_count("limits.storage", options.max_storage_bytes, 0,
                          "The default for one account's rows and indexes, uncompressed, or half "
                          "of the file system if that is less; 0 removes the limit.");
  settings.add_byte_count(
      "limits.transaction_size", configuration.store.transactions.max_write_set_bytes, kMiB,
      "The most bytes that one transaction may write, or 1/16 of the file system if that is less. "
      "An account's open transactions and sorts together may spill twice as much to disk.");
  settings.add_byte_count(
      "limits.transaction_memory", configuration.store.transactions.account_memory_bytes, kMiB,
      "The most memory for the uncommitted writes and row locks of one account. Beyond a quarter "
      "of it, writes spill to disk sooner.");
  settings.add_byte_count(
      "limits.large_commit_rate", configuration.store.large_commit_rate, 0,
      "The bytes per second of one account's commits of 16 KiB or more, while other accounts are "
      "committing; 0 removes the limit. It rises as far as their latency allows.");
}

void bind_archive_settings(Settings& settings, archive::ArchiveOptions& options) {
  settings.add_url("archive.url", options.store.url, options.configured_url,
                   "Where all servers archive their commits: file:///PATH or s3://BUCKET/PREFIX.");
  settings.add_path("archive.encryption_key_file", options.encryption_key_file,
                    "A file with a secret of at least 32 bytes, which encrypts the archive.");
  settings.add_duration("archive.upload_interval", options.upload_interval, 10ms,
                        "How often a server uploads its new commits, as one pack.");
  settings.add_duration(
      "archive.check_interval", options.check_interval, 100ms,
      "How often an owner reads an account's newest snapshot and the log after it.");
  settings.add_byte_count(
      "archive.segment_size", options.segment_bytes, 4 << 10,
      "An account's commits leave the packs for a segment once they have this size.");
  settings.add_byte_count("archive.local_history_size", options.local_history_bytes, 0,
                          "A copy with more history than this trims what is archived.");
  settings.add_duration("archive.local_history_age", options.local_history_age, 100ms,
                        "Trimming leaves the commits that are younger than this.");
  settings.add_duration("archive.pack_age", options.pack_age, 100ms,
                        "How long an account's commits may be only in packs.");
  settings.add_duration(
      "archive.snapshot_interval", options.snapshot_interval, 0s,
      "The least time between snapshots of an account whose log outgrows its tables.");
}

void bind_storage_settings(Settings& settings, txn::StoreOptions& options) {
  settings.add_path("storage.wal_directory", options.wal_directory,
                    "An existing directory for the WAL, on a device of its own with 2 GiB free. "
                    "After a change, the next start moves the WAL.");
  settings.add_byte_count("storage.block_cache", options.engine.block_cache_bytes, 0,
                          "The cache of data file blocks, shared by all accounts.");
  settings.add_byte_count("storage.row_cache", options.engine.row_cache_bytes, 0,
                          "The cache of rows, shared by all accounts.");
  settings.add_byte_count("storage.min_free_space", options.min_free_bytes, 0,
                          "Writes are refused when less than this is free, or less than a tenth "
                          "of the file system if that is smaller.");
  settings.add_byte_count("storage.wal_segment_size", options.wal_segment_bytes, kMiB,
                          "The size of one WAL file.");
  settings.add_byte_count("storage.checkpoint_size", options.checkpoint_wal_bytes, 64 * kKiB,
                          "The WAL growth that starts a checkpoint. It bounds recovery time.");
  settings.add_duration("storage.checkpoint_interval", options.checkpoint_interval, 10ms,
                        "The longest time between checkpoints.");
  settings.add_byte_count("storage.account_flush_size", options.account_flush_bytes, 64 * kKiB,
                          "The unflushed bytes at which an account flushes by itself.");
  settings.add_byte_count("storage.account_min_flush_size", options.account_min_flush_bytes, 0,
                          "A checkpoint flushes an account with more unflushed bytes, and writes "
                          "those of the others to a shared file.");
  settings.add_byte_count("storage.min_staged_size", options.min_staged_bytes, 0,
                          "A transaction of this size is staged ahead of its commit.");
  settings.add_byte_count("storage.open_accounts_memory", options.open_memory_bytes, 0,
                          "Beyond this estimated memory of open accounts, the least recently used "
                          "ones close.");
  settings.add_duration("storage.idle_timeout", options.idle_timeout, 10ms,
                        "An account that is idle for this long is flushed and closed.");
  settings.add_integer("storage.max_concurrent_flushes", options.engine.max_concurrent_flushes, 1,
                       256, "The most accounts that flush at a time.");
  settings.add_integer("storage.max_concurrent_compactions",
                       options.engine.max_concurrent_compactions, 1, 256,
                       "The most accounts that compact at a time.");

  settings.add_duration("change_log.retention_age", options.log_retention_age, 0s,
                        "How long commits stay in the change logs.");
  settings.add_byte_count("change_log.target_size", options.log_target_bytes, 0,
                          "A database's change log beyond this size loses its oldest commits.");
  settings.add_duration("change_log.min_age", options.log_min_age, 0s,
                        "While the disk has headroom, target_size and clock steps spare younger "
                        "commits.");
  settings.add_byte_count("change_log.retention_size", options.log_retention_bytes, 0,
                          "The most change log bytes of one database, whatever their age.");
  settings.add_byte_count("change_log.budget", options.log_budget_bytes, 0,
                          "The most change log bytes in all; 0 selects a quarter of the file "
                          "system.");
  settings.add_byte_count("change_log.segment_size", options.log_segment_bytes, 4 * kKiB,
                          "The size of one change log file. Retention removes whole files.");
}

void bind_cluster_settings(Settings& settings, cluster::ClusterOptions& options) {
  settings.add_integer("replication.copies", options.copy_count, 1, cluster::kMaxCopyCount,
                       "The copies of each account, as far as servers can hold them. All but one "
                       "are synchronous standbys.");
  settings.add_flag("replication.allow_commits_alone", options.allows_commits_alone,
                    "Whether an account that has lost its standbys commits although no other "
                    "server can be its witness.");
  settings.add_byte_count(
      "replication.max_witness_bytes", options.max_witness_bytes, 1 << 10,
      "A witness whose log exceeds this size is replaced once the archive has its commits.");
  settings.add_integer("replication.peer_count", options.peer_count, 1, 1000,
                       "The number of servers that hold the standbys of this server's accounts.");
  settings.add_duration("replication.heartbeat_interval", options.heartbeat_interval, 1ms,
                        "The time between heartbeats to each peer.");
  settings.add_duration("replication.lease_duration", options.lease_duration, 10ms,
                        "A standby takes over from an owner that is silent for this long. Use one "
                        "value on all servers.");
  settings.add_duration(
      "replication.standby_timeout", options.standby_timeout, 10ms,
      "An owner removes a standby that is silent for this long. Keep it above eight round trips.");
  settings.add_duration("replication.read_lease", options.read_lease, 0s,
                        "Reads skip their round trip to the standby for this long after one, and "
                        "takeovers wait as long. Use 20ms, but only where servers are never "
                        "suspended: an owner whose clocks stop can then give stale reads.");
  settings.add_duration("replication.disk_timeout", options.disk_timeout, 100ms,
                        "Standbys take over from a server on which one read or write of a disk "
                        "takes this long.");
  settings.add_duration("replication.slow_sync_time", options.slow_sync_time, 1ms,
                        "A server gives up its accounts and standbys when its WAL syncs keep "
                        "taking this long, and eight times as long as those of most peers.");
  settings.add_duration("replication.slow_standby_delay", options.slow_standby_delay, 1ms,
                        "An owner replaces a standby that has begun to add this much to each "
                        "commit, and four times as much as its other peers.");
  settings.add_duration("replication.rebuild_delay", options.rebuild_delay, 0s,
                        "How long an owner waits for a lost standby before it copies elsewhere.");
  settings.add_duration("replication.restore_delay", options.restore_delay, 0s,
                        "How long a witness waits for a lost owner or its former standby before it "
                        "takes over with the archive.");
  settings.add_duration("replication.drop_grace_period", options.drop_grace_period, 1s,
                        "How long a dropped account keeps its copies for `account undrop`.");
  settings.add_duration("replication.directory_timeout", options.directory_timeout, 10ms,
                        "The timeout of one request to etcd.");

  settings.add_integer("moves.max_transfers", options.max_transfer_count, 1, 1000,
                       "The most snapshots that this server sends, and receives, at a time.");
  settings.add_byte_count("moves.transfer_rate", options.transfer_bytes_per_second, 0,
                          "The most snapshot bytes sent and received in a second; 0 removes the "
                          "limit.");
  settings.add_byte_count("moves.pinned_budget", options.pinned_bytes_budget, kMiB,
                          "The most disk space that outgoing moves pin, or a quarter of the file "
                          "system if that is less.");
  settings.add_duration(
      "moves.switch_timeout", options.handover_timeout, 10ms,
      "A source takes the account back if its hand-over gets no answer in this time.");
  settings.add_duration("moves.stall_timeout", options.move_stall_timeout, 10ms,
                        "A move fails when its destination is unreachable for this long.");
  settings.add_duration("moves.large_transaction_timeout", options.large_transaction_timeout, 0s,
                        "How long a cutover gives way to large commits, before it restarts them.");
}

Result<void> check_endpoint(const std::string& section, const Endpoint& endpoint) {
  TDB_TRY(require_setting(section + ".listen", endpoint.listen));
  const std::string& address = endpoint.get_public_address();
  if (address.starts_with("0.0.0.0:") || address.starts_with("[::]:") || address.ends_with(":0")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}.advertise: other machines cannot connect to {}; set it to an address "
                      "that they can reach",
                      section, address);
  }
  return {};
}

Result<void> check_server_settings(const Configuration& configuration) {
  TDB_TRY(require_setting("name", configuration.name));
  TDB_TRY(cluster::validate_name("server", configuration.name));
  TDB_TRY(require_setting("data_directory", configuration.store.directory));
  TDB_TRY(sql::check_account_defaults(configuration.account_defaults));
  TDB_TRY(check_endpoint("rpc", configuration.rpc_endpoint));
  TDB_TRY(check_endpoint("admin", configuration.admin_endpoint));
  if (configuration.store.wal_segment_bytes % kBlockBytes != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "storage.wal_segment_size={} is not a multiple of {} bytes",
                      configuration.store.wal_segment_bytes, kBlockBytes);
  }
  return cluster::check_timers(configuration.cluster);
}

Result<void> check_listeners(const Configuration& configuration, ProcessKind kind) {
  if (configuration.sql_socket.size() >= sizeof(sockaddr_un::sun_path)) {
    return make_error(ErrorCode::kInvalidArgument, "sql.socket has more than {} bytes",
                      sizeof(sockaddr_un::sun_path) - 1);
  }
  std::vector addresses{configuration.sql_endpoint.listen, configuration.metrics_address};
  if (kind == ProcessKind::kServer) {
    addresses.insert(addresses.end(),
                     {configuration.rpc_endpoint.listen, configuration.admin_endpoint.listen});
  }
  for (const std::string& address : addresses) {
    if (!address.empty() && !address.ends_with(":0") &&
        std::ranges::count(addresses, address) > 1) {
      return make_error(ErrorCode::kInvalidArgument, "two `listen` settings have address={}",
                        address);
    }
  }
  return {};
}

// Derives the options that follow from limits.server_memory.
void apply_memory_limit(Configuration& configuration) {
  const std::uint64_t limit =
      configuration.server_memory_bytes.value_or(read_available_memory_bytes() / 5 * 4);
  configuration.mysql.max_process_bytes = limit;
  configuration.sql.max_transaction_memory_bytes =
      std::max(configuration.sql.max_transaction_memory_bytes,
               configuration.store.transactions.account_memory_bytes);
  txn::TransactionLimits& transactions = configuration.store.transactions;
  transactions.lock_escalation_bytes = std::min(transactions.account_memory_bytes / 8, limit / 64);
  configuration.store.queue_memory_bytes = limit / 16;
  configuration.store.unflushed_memory_bytes = limit / 8;
  configuration.store.idle_snapshot_memory_bytes = limit / 16;
  const auto scale_default = [limit](std::uint64_t& byte_count, std::uint64_t default_bytes) {
    if (byte_count == default_bytes && limit < kMemoryForDefaultCaches) {
      byte_count = limit / (kMemoryForDefaultCaches / byte_count);
    }
  };
  using Options = engine::EnvironmentOptions;
  for (const auto cache :
       {&Options::block_cache_bytes, &Options::row_cache_bytes, &Options::range_cache_bytes}) {
    scale_default(configuration.store.engine.*cache, Options().*cache);
  }
  scale_default(configuration.store.open_memory_bytes, txn::StoreOptions().open_memory_bytes);
}

}  // namespace

Settings bind_settings(Configuration& configuration) {
  Settings settings;
  bind_process_settings(settings, configuration);
  bind_access_settings(settings, configuration.access);
  bind_sql_settings(settings, configuration);
  bind_endpoint(settings, "rpc", configuration.rpc_endpoint,
                "other servers and gateways, with mutual TLS");
  bind_endpoint(settings, "admin", configuration.admin_endpoint,
                "the command line, metrics and health checks, with mutual TLS");
  settings.add_address("metrics.listen", configuration.metrics_address,
                       "An address that serves only /metrics, /healthz and /readyz, as plain HTTP "
                       "without credentials. They name no account.");
  settings.add_choice("log.level", configuration.logging.level,
                      {"debug", "info", "warning", "error"}, "The lowest level that is logged.");
  settings.add_choice("log.format", configuration.logging.format, {"text", "json"},
                      "The format of the lines on standard error.");
  bind_account_defaults(settings, configuration.account_defaults);
  bind_limit_settings(settings, configuration);
  bind_storage_settings(settings, configuration.store);
  bind_archive_settings(settings, configuration.archive);
  bind_cluster_settings(settings, configuration.cluster);
  settings.add_duration("moves.latency_allowance", configuration.store.io_latency_allowance, 0s,
                        "Copies, compactions, flushes and file removal slow down while WAL syncs "
                        "take twice as long as usual, plus this.");
  return settings;
}

Result<Configuration> load_configuration(ProcessKind kind, const std::string& path,
                                         const std::vector<std::string>& assignments) {
  Configuration configuration;
  Settings settings = bind_settings(configuration);
  if (!path.empty()) {
    TDB_TRY(settings.load_file(path));
  }
  for (const std::string& assignment : assignments) {
    TDB_TRY(settings.apply_assignment(assignment));
  }
  if (kind == ProcessKind::kServer) {
    TDB_TRY(check_server_settings(configuration));
  }
  apply_memory_limit(configuration);
  configuration.store.guards_wal_end = configuration.cluster.copy_count == 1;
  // systemd sets it to a list of paths.
  if (const char* paths = std::getenv("RUNTIME_DIRECTORY")) {
    configuration.store.runtime_directory = std::string(paths, std::strcspn(paths, ":"));
  }
  configuration.store.keeps_last_copy_serving = configuration.cluster.copy_count > 1;
  TDB_TRY(check_access_settings(configuration.access));
  TDB_TRY(check_listeners(configuration, kind));
  if (configuration.sql_socket.empty()) {
    TDB_TRY(require_setting("sql.listen", configuration.sql_endpoint.listen));
  }
  const net::TlsFiles& tls = configuration.sql_tls;
  if (configuration.mysql.require_tls || !tls.certificate.empty() || !tls.private_key.empty()) {
    TDB_TRY(require_setting("sql.certificate", tls.certificate));
    TDB_TRY(require_setting("sql.private_key", tls.private_key));
  }
  return configuration;
}

}  // namespace tenantdb::server
