#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <set>

#include "cli/account_jobs.h"
#include "cli/backup/account_backup.h"
#include "cli/backup/index.h"
#include "cli/commands/commands.h"
#include "server/units.h"

namespace tenantdb::cli {
namespace {

// Long enough for a failover or a restart.
constexpr Duration kRetryTimeout = 10s;
constexpr Duration kRetryInterval = 100ms;

struct BackupOptions {
  std::string output_directory;
  std::string server;
  std::optional<std::string> retention;
  std::uint64_t job_count = 32;
};

using Records = std::vector<cluster::AccountRecord>;

// Each server's accounts are backed up one after the other, so that no server sends many at once.
class FleetBackup {
 public:
  FleetBackup(const ClusterClient& cluster, std::string root, std::optional<Duration> retention,
              AccountJobs& jobs)
      : cluster_(cluster), root_(std::move(root)), retention_(retention), jobs_(jobs) {}

  const BackupTotals& get_totals() const { return totals_; }

  void back_up_server(const std::string& server, const Records& records) {
    ServerConnections connections(cluster_);
    bool is_complete = true;
    Result<void> result;
    for (const cluster::AccountRecord& record : records) {
      // While a server is down, only the first of its accounts waits for it.
      result = back_up_with_retries(connections, record, result ? kRetryTimeout : Duration::zero());
      is_complete &= result.ok();
      jobs_.record_result(record.name, result);
    }
    if (is_complete) {
      // A server that misses this reports an older backup than it has.
      const auto age_ms = static_cast<std::uint64_t>((runtime_.now() - start_time_) / 1ms);
      std::ignore = connections.call_server(server, {"backup/record", {{"age_ms", age_ms}}});
    }
  }

  // So that `restore --all` does not bring them back.
  Result<void> mark_dropped_accounts(const Records& records) const {
    std::set<std::string_view> existing_names;
    for (const cluster::AccountRecord& record : records) {
      existing_names.insert(record.name);
    }
    TDB_ASSIGN(const auto names, list_backed_up_accounts(root_));
    for (const std::string& name : names) {
      TDB_TRY(existing_names.contains(name) ? Result<void>() : mark_if_dropped(root_ + "/" + name));
    }
    return {};
  }

 private:
  Result<void> back_up_with_retries(ServerConnections& connections, cluster::AccountRecord record,
                                    Duration timeout) {
    for (std::optional<TimePoint> deadline;;) {
      Result<void> result =
          back_up_account(connections, record, root_ + "/" + record.name, retention_, totals_);
      if (result) {
        return result;
      }
      Result<cluster::AccountRecord> current = cluster_.get_account(record.name);
      if (current.has_error(ErrorCode::kNotFound)) {
        return {};  // It has been dropped meanwhile.
      }
      deadline = deadline.value_or(runtime_.now() + timeout);
      if (current && current->owner != record.owner) {
        record = std::move(*current);
      } else if (is_transient(result.error()) && runtime_.now() < *deadline) {
        runtime_.sleep_for(kRetryInterval);
      } else {
        return result;
      }
    }
  }

  Result<void> mark_if_dropped(const std::string& directory) const {
    TDB_ASSIGN(const auto lock, lock_backup_directory(directory));
    TDB_ASSIGN(BackupIndex index, read_backup_index(directory));
    if (index.is_dropped) {
      return {};
    }
    TDB_ASSIGN(index.is_dropped, cluster_.get_registry().has_tombstone(
                                     index.chains.back().account_id, cluster_.make_deadline()));
    return index.is_dropped ? write_backup_index(directory, index) : Result<void>();
  }

  const ClusterClient& cluster_;
  Runtime& runtime_ = cluster_.get_runtime();
  const TimePoint start_time_ = runtime_.now();
  const std::string root_;
  const std::optional<Duration> retention_;
  AccountJobs& jobs_;
  BackupTotals totals_;
};

Result<Records> list_owned_accounts(const ClusterClient& cluster, const std::string& server) {
  TDB_ASSIGN(Records records, cluster.list_accounts(server));
  std::erase_if(records, [&](const auto& record) {
    return !server.empty() && record.owner.server != server;
  });
  return records;
}

Result<void> run_backup(Context& context, const BackupOptions& options) {
  std::optional<Duration> retention;
  if (options.retention) {
    TDB_ASSIGN(retention, server::parse_duration(*options.retention));
  }
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  TDB_ASSIGN(const Records records, list_owned_accounts(*cluster, options.server));
  std::map<std::string, Records> records_by_owner;
  for (const cluster::AccountRecord& record : records) {
    records_by_owner[record.owner.server].push_back(record);
  }
  umask(S_IRWXG | S_IRWXO);
  const std::string root = std::filesystem::absolute(options.output_directory);
  TDB_TRY(create_directories(get_posix_file_system(), root));

  AccountJobs jobs(records.size());
  FleetBackup backup(*cluster, root, retention, jobs);
  const BackupTotals& totals = backup.get_totals();
  jobs.run_jobs(
      context.get_runtime(), records_by_owner.size(), options.job_count,
      [&](std::size_t index) {
        const auto entry = std::next(records_by_owner.begin(), static_cast<std::ptrdiff_t>(index));
        backup.back_up_server(entry->first, entry->second);
      },
      [&] { return server::format_byte_count(totals.byte_count); });
  const Result<void> marked =
      options.server.empty() ? backup.mark_dropped_accounts(records) : Result<void>();

  const std::size_t account_count = records.size() - jobs.list_failures().size();
  print_job_results(
      context,
      {{"path", root},
       {"account_count", account_count},
       {"snapshot_count", totals.snapshot_count.load()},
       {"changed_count", totals.changed_count.load()},
       {"unchanged_count", totals.unchanged_count.load()},
       {"bytes", totals.byte_count.load()},
       {"bytes_from_owners", totals.owner_byte_count.load()}},
      fmt::format("Backed up {} accounts to {}: {} snapshots, {} with changes, {} "
                  "unchanged; {} read.",
                  account_count, root, totals.snapshot_count.load(), totals.changed_count.load(),
                  totals.unchanged_count.load(), server::format_byte_count(totals.byte_count)),
      jobs.list_failures());
  TDB_TRY(jobs.check_success("backed up"));
  return marked;
}

}  // namespace

void add_backup_command(Command root) {
  Command command =
      root.add_subcommand("backup", "Back up every account; a repeat adds only what is new");
  BackupOptions& options = command.set_action(run_backup);
  command.add_parameter("--output", options.output_directory, "A directory on this machine")
      .set_required();
  command.add_parameter("--server", options.server, "Only the accounts that this server owns");
  command.add_parameter("--keep", options.retention,
                        "Remove files that only older times need, such as 30d; by default none");
  command.add_parameter("--jobs", options.job_count, "The most servers at a time")
      .set_range(1, 1000);
}

}  // namespace tenantdb::cli
