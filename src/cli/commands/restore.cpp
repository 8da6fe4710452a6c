#include "cli/account_jobs.h"
#include "cli/backup/restore_input.h"
#include "cli/commands/commands.h"
#include "cli/restore_output.h"
#include "server/units.h"

namespace tenantdb::cli {
namespace {

constexpr std::size_t kRestoresPerServer = 4;
constexpr std::size_t kMaxParallelRestores = 128;

struct RestoreOptions {
  std::string name;
  std::string snapshot_path;
  std::string source_name;
  std::optional<std::uint64_t> sequence;
  std::optional<std::string> time;
  std::optional<std::string> password;
  bool no_replay = false;
  bool is_in_place = false;
  bool restores_all = false;
  std::optional<std::string> database_name;
};

// Returns the account that continues the snapshot, or nullopt if there is none. It supplies the
// change logs and the current passwords.
Result<std::optional<cluster::AccountRecord>> find_source(const ClusterClient& cluster,
                                                          const RestoreOptions& options,
                                                          const SnapshotFile& snapshot,
                                                          bool replays) {
  if (!snapshot.is_present()) {
    TDB_ASSIGN(cluster::AccountRecord record, cluster.get_account(options.source_name));
    return record;
  }
  const server::SnapshotManifest& manifest = snapshot.manifest;
  const Result<cluster::AccountRecord> record = cluster.get_account(manifest.account_name);
  if (!record.has_error(ErrorCode::kNotFound)) {
    TDB_TRY(record);
    Result<bool> is_source = continues_snapshot(cluster, *record, manifest);
    if (!replays && is_source && !cluster.call_owner(record->name, {"account/show"})) {
      is_source = false;  // A snapshot alone must be restorable while its account is down.
    }
    if (is_source && *is_source) {
      return *record;
    }
    if (!is_source && replays) {
      return make_error(is_source.error().code, "{}; --no-replay restores the snapshot alone",
                        is_source.error().message);
    }
  }
  print_diagnostic(
      fmt::format("Account {} {}, so {}.", manifest.account_name,
                  record ? "does not serve the snapshot's history" : "is not in this cluster",
                  snapshot.last_attached_sequence
                      ? "passwords are those of the restored commit"
                      : "no change log is replayed, and passwords are those of the snapshot"));
  return std::nullopt;
}

// Runs where the source's change logs are. An attempt that follows a successful one is refused.
Result<json::object> send_restore(const ClusterClient& cluster,
                                  const std::optional<cluster::AccountRecord>& source,
                                  const AdminRequest& request) {
  if (source) {
    TDB_ASSIGN(OwnerResponse response, cluster.call_owner(source->name, request));
    return std::move(response.body);
  }
  TDB_ASSIGN(const std::string server, cluster.choose_server(""));
  return cluster.call_server(server, request);
}

// A backup supplies all commits up to the target, so the server needs none.
json::object encode_parameters(const std::string& name, const SnapshotFile& snapshot,
                               const RestoreTarget& target) {
  json::object parameters = {{"account", name}, {"has_snapshot", snapshot.is_present()}};
  if (snapshot.last_attached_sequence) {
    parameters["last_attached_sequence"] = *snapshot.last_attached_sequence;
  } else if (target.time) {
    parameters["to_time"] = server::format_time(*target.time);
  } else {
    parameters["to_sequence"] = encode_optional(target.sequence);
  }
  return parameters;
}

// `path` is a snapshot file, an account's directory in a backup, or a backup that has `name`.
Result<SnapshotFile> open_input(const std::string& path, const std::string& name,
                                const RestoreTarget& target) {
  TDB_ASSIGN(const FileStatus status, get_posix_file_system().get_status(path));
  if (!status.is_directory) {
    return open_snapshot_file(path);
  }
  for (const std::string& directory : {path, path + "/" + name}) {
    if (const auto index = read_backup_index(directory); !index.has_error(ErrorCode::kNotFound)) {
      TDB_TRY(index);
      return open_backup(directory, *index, target);
    }
  }
  return make_error(ErrorCode::kNotFound,
                    "directory={} has no backup of account={}; for another name, pass that "
                    "account's subdirectory",
                    path, name);
}

// The request is sent once: repeating a restore that has committed would discard later commits.
Result<void> restore_in_place(Context& context, const RestoreOptions& options,
                              const RestoreTarget& target, const SnapshotFile& snapshot) {
  if (!snapshot.is_present() && !options.sequence && !options.time) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--in-place requires --to-sequence, --to-time or --snapshot");
  }
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  TDB_ASSIGN(const OwnerResponse account, cluster->call_owner(options.name, {"account/show"}));
  json::object parameters = encode_parameters(options.name, snapshot, target);
  parameters["database"] = encode_optional(options.database_name);
  Result<json::object> result = cluster->call_server(
      account.record.owner.server, {"account/restore_in_place", parameters, snapshot.attachment});
  if (result.has_error(ErrorCode::kNotOwner)) {
    return make_error(
        ErrorCode::kNotOwner,
        "account={} has changed its owner, and nothing has been restored; repeat the command",
        options.name);
  }
  if (!result && is_transient(result.error())) {
    return make_error(
        ErrorCode::kOutcomeUnknown,
        "{}; the restore has committed completely or not at all, and `log show` tells which",
        result.error().message);
  }
  TDB_TRY(result);
  (*result)["name"] = options.name;
  print_result(
      context, *result,
      fmt::format(
          "Restored {}{} to sequence {}. To undo that, restore it in place with --to-sequence {}.",
          options.name, options.database_name ? "/" + *options.database_name : "",
          get_number(*result, "sequence"), get_number(*result, "undo_sequence")));
  return {};
}

Result<void> restore_as_new_account(Context& context, const RestoreOptions& options,
                                    const RestoreTarget& target, const SnapshotFile& snapshot) {
  if (options.database_name) {
    return make_error(ErrorCode::kInvalidArgument, "--database requires --in-place");
  }
  if (!snapshot.is_present() && options.source_name.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--in-place, --snapshot or --from-account is required");
  }
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  if (cluster->get_account(options.name)) {
    return make_error(ErrorCode::kAlreadyExists, "account exists: name={}", options.name);
  }
  const bool replays = !options.no_replay && !snapshot.last_attached_sequence;
  TDB_ASSIGN(const auto source, find_source(*cluster, options, snapshot, replays));
  json::object parameters = encode_parameters(options.name, snapshot, target);
  parameters.insert(
      {{"source", snapshot.is_present() ? snapshot.manifest.account_name : options.source_name},
       {"has_source", source.has_value()},
       {"replays", replays},
       {"password", encode_optional(options.password)}});
  TDB_ASSIGN(json::object result,
             send_restore(*cluster, source, {"account/restore", parameters, snapshot.attachment}));
  print_restored_account(context, options.name, std::move(result));
  return {};
}

// Returns false if the account exists, or had been dropped by the target's time.
Result<bool> restore_if_missing(const ClusterClient& cluster, const std::string& directory,
                                const std::string& name, const RestoreTarget& target) {
  TDB_ASSIGN(const BackupIndex index, read_backup_index(directory));
  if (index.is_dropped && (!target.time || *target.time > index.chains.back().end_time)) {
    return false;
  }
  if (const auto record = cluster.get_account(name); !record.has_error(ErrorCode::kNotFound)) {
    TDB_TRY(record);
    return false;
  }
  TDB_ASSIGN(const SnapshotFile snapshot, open_backup(directory, index, target));
  TDB_ASSIGN(const std::string server, cluster.choose_server(""));
  const Result<json::object> result = cluster.call_server(
      server, {"account/restore", encode_parameters(name, snapshot, target), snapshot.attachment});
  if (!result && is_transient(result.error())) {
    return make_error(result.error().code,
                      "{}; if the account exists now, it may lack logins, so drop it before you "
                      "repeat the command",
                      result.error().message);
  }
  TDB_TRY(result);
  return true;
}

Result<void> restore_all(Context& context, const std::string& root, const RestoreTarget& target) {
  TDB_ASSIGN(const auto names, list_backed_up_accounts(root));
  if (names.empty()) {
    return make_error(ErrorCode::kNotFound, "--snapshot={} is not a directory that `backup` wrote",
                      root);
  }
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  TDB_ASSIGN(const auto servers, cluster->list_servers());
  AccountJobs jobs(names.size());
  std::atomic<std::uint64_t> restored_count = 0;
  std::atomic<std::uint64_t> skipped_count = 0;
  jobs.run_jobs(
      context.get_runtime(), names.size(),
      std::clamp<std::size_t>(kRestoresPerServer * servers.size(), 1, kMaxParallelRestores),
      [&](std::size_t index) {
        const std::string& name = names[index];
        const Result<bool> is_restored =
            restore_if_missing(*cluster, root + "/" + name, name, target);
        if (is_restored) {
          ++(*is_restored ? restored_count : skipped_count);
        }
        jobs.record_result(name, is_restored ? Result<void>() : is_restored.error());
      },
      [&] { return fmt::format("{} skipped", skipped_count.load()); });
  print_job_results(
      context, {{"restored_count", restored_count.load()}, {"skipped_count", skipped_count.load()}},
      fmt::format("Restored {} accounts, and skipped {} that exist or were dropped.",
                  restored_count.load(), skipped_count.load()),
      jobs.list_failures());
  return jobs.check_success("restored");
}

Result<void> run_restore(Context& context, const RestoreOptions& options) {
  RestoreTarget target{options.sequence};
  if (options.time) {
    TDB_ASSIGN(target.time, server::parse_time_or_time_of_day(
                                *options.time, context.get_runtime().get_wall_time()));
  }
  if (options.name.empty()) {
    if (!options.restores_all || options.snapshot_path.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "ACCOUNT, or --all with --snapshot, is required");
    }
    return restore_all(context, options.snapshot_path, target);
  }
  TDB_TRY(cluster::validate_name("account", options.name));
  SnapshotFile snapshot;
  if (!options.snapshot_path.empty()) {
    TDB_ASSIGN(snapshot, open_input(options.snapshot_path, options.name, target));
  }
  return options.is_in_place ? restore_in_place(context, options, target, snapshot)
                             : restore_as_new_account(context, options, target, snapshot);
}

}  // namespace

void add_restore_command(Command root) {
  Command restore = root.add_subcommand(
      "restore", "Restore an account's earlier state, in place or as a new account");
  RestoreOptions& options = restore.set_action(run_restore);
  restore.add_parameter("ACCOUNT", options.name,
                        "A new account, or with --in-place an existing one");
  restore.add_parameter("--snapshot", options.snapshot_path,
                        "A file from `snapshot create`, or a directory from `backup`");
  restore
      .add_parameter("--from-account", options.source_name,
                     "Use no snapshot: replay this account's history, if all of it is retained")
      .exclude_option("--snapshot");
  restore.add_parameter(
      "--to-sequence", options.sequence,
      "The last commit; by default the newest, or with --in-place the snapshot's");
  restore
      .add_parameter(
          "--to-time", options.time,
          "Include the commits up to this time, such as '14:02 UTC' or 2031-05-04T14:02:00Z")
      .exclude_option("--to-sequence");
  restore.add_flag("--no-replay", options.no_replay, "Restore only the snapshot")
      .exclude_option("--from-account")
      .exclude_option("--to-time");
  restore.add_parameter("--password", options.password,
                        "By default the current one of the original main login");
  restore
      .add_flag("--in-place", options.is_in_place,
                "Change the live account, in one commit that can be undone")
      .exclude_option("--from-account")
      .exclude_option("--no-replay")
      .exclude_option("--password");
  restore.add_parameter("--database", options.database_name,
                        "With --in-place: restore only this database");
  Parameter all = restore.add_flag("--all", options.restores_all,
                                   "Restore every account of a backup that the cluster lacks");
  for (const char* name :
       {"ACCOUNT", "--to-sequence", "--no-replay", "--password", "--in-place", "--database"}) {
    all.exclude_option(name);
  }
}

}  // namespace tenantdb::cli
