#include <sys/stat.h>

#include <filesystem>

#include "cli/commands/commands.h"
#include "cli/partial_file.h"
#include "cli/password.h"
#include "cli/snapshot_file.h"
#include "server/units.h"

namespace tenantdb::cli {
namespace {

struct SnapshotOptions {
  std::string account_name;
  std::string output_path;
};

struct RestoreOptions {
  bool restores_all = false;
  std::string archive_url;
  std::string name;
  std::string snapshot_path;
  std::string source_name;
  std::optional<std::uint64_t> sequence;
  std::optional<std::string> time;
  std::optional<std::string> password;
  bool no_replay = false;
  bool is_in_place = false;
  std::optional<std::string> database_name;
  std::optional<std::string> table_name;
  std::optional<std::string> clone_name;
};

struct CloneOptions {
  std::string source_path;
  std::string target_path;
  RestoreOptions restore;
};

void print_contents(const Context& context, const json::object& result, std::string_view action) {
  print_result(context, result,
               fmt::format("{} at sequence {}, committed at {}.", action,
                           get_number(result, "sequence"), get_text(result, "time")));
  if (!context.prints_json) {
    print_table({{"DATABASE", "name"},
                 {"POSITION", "position", CellFormat::kNumber},
                 {"CHECKSUM", "checksum"}},
                result.at("databases").as_array());
  }
}

Result<void> download_snapshot(const ClusterClient& cluster, const std::string& account_name,
                               const std::string& path) {
  TDB_ASSIGN(const auto file, get_posix_file_system().open_file(path, {OpenMode::kTruncate}));
  TDB_ASSIGN(const OwnerResponse account, cluster.call_owner(account_name, {"account/show"}));
  const std::uint64_t estimated_bytes = get_number(account.body, "disk_bytes");
  ProgressBar progress;
  std::uint64_t offset = 0;
  TDB_TRY(cluster.call_owner(
      account_name, {.operation = "snapshot/create",
                     .on_start = [&] { offset = 0; },
                     .on_output =
                         [&](std::string_view part) {
                           progress.update(offset, estimated_bytes,
                                           server::format_byte_count(offset));
                           return file->write_at(std::exchange(offset, offset + part.size()), part);
                         }}));
  TDB_TRY(file->truncate(offset));
  return file->sync();
}

// The file appears under its name only once it is complete, checked and durable.
Result<void> run_snapshot(Context& context, const SnapshotOptions& options) {
  const std::string path = std::filesystem::absolute(options.output_path);
  const PartialFile partial_file(path);
  TDB_TRY(partial_file.check_output_absent());
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  umask(S_IRWXG | S_IRWXO);
  TDB_TRY(download_snapshot(*cluster, options.account_name, partial_file.get_path()));
  TDB_ASSIGN(const SnapshotFile snapshot, open_snapshot_file(partial_file.get_path()));
  TDB_TRY(partial_file.publish_output());

  const server::SnapshotManifest& manifest = snapshot.manifest;
  if (manifest.log_damage) {
    print_diagnostic("The snapshot has all data, but no change logs: " + *manifest.log_damage);
  }
  print_contents(context,
                 {{"account", manifest.account_name},
                  {"path", path},
                  {"bytes", manifest.get_total_bytes()},
                  {"sequence", to_number(manifest.head.sequence)},
                  {"time", server::format_time(manifest.time)},
                  {"log_damage", encode_optional(manifest.log_damage)},
                  {"databases", manifest.databases}},
                 "Wrote " + path);
  return {};
}

struct RestoreSource {
  std::optional<cluster::AccountRecord> record;  // It supplies the current passwords.
  bool supplies_change_logs = true;
};

// Returns the account that continues the snapshot, if there is one.
Result<RestoreSource> find_source(const ClusterClient& cluster, const RestoreOptions& options,
                                  const SnapshotFile& snapshot) {
  if (!snapshot.file) {
    TDB_ASSIGN(cluster::AccountRecord record, cluster.get_account(options.source_name));
    return RestoreSource{record};
  }
  const server::SnapshotManifest& manifest = snapshot.manifest;
  const Result<cluster::AccountRecord> record = cluster.get_account(manifest.account_name);
  if (!record.has_error(ErrorCode::kNotFound)) {
    TDB_TRY(record);
    Result<bool> is_source = continues_snapshot(cluster, *record, manifest);
    if (options.no_replay && is_source && !cluster.call_owner(record->name, {"account/show"})) {
      is_source = false;  // A snapshot alone must be restorable while its account is down.
    }
    if (is_source && *is_source) {
      return RestoreSource{*record};
    }
    if (!is_source && !options.no_replay) {
      return make_error(is_source.error().code, "{}; --no-replay restores the snapshot alone",
                        is_source.error().message);
    }
  }
  TDB_ASSIGN(const auto renamed, cluster.get_registry().find_renamed_account(
                                     manifest.account_id, cluster.make_deadline()));
  if (renamed && !renamed->drop && renamed->name != manifest.account_name &&
      (!options.no_replay || cluster.call_owner(renamed->name, {"account/show"}))) {
    return RestoreSource{*renamed};
  }
  // An account in its grace period has the later passwords.
  const auto dropped = cluster.get_account(
      renamed && renamed->drop
          ? renamed->name
          : cluster::make_dropped_name(manifest.account_name, manifest.account_id));
  if (dropped && cluster.call_owner(dropped->name, {"account/show"})) {
    print_diagnostic(
        fmt::format("Account {} is dropped, so no change log is replayed.", manifest.account_name));
    return RestoreSource{*dropped, /*supplies_change_logs=*/false};
  }
  print_diagnostic(fmt::format(
      "Account {} {}, so no change log is replayed, and passwords are those of the snapshot.",
      manifest.account_name,
      record ? "does not serve the snapshot's history" : "is not in this cluster"));
  return RestoreSource();
}

// Returns the passwords in which a dropped account `name` differs from its restored copy `source`.
Result<json::array> list_original_passwords(const ClusterClient& cluster, const std::string& name,
                                            const cluster::AccountRecord& source) {
  TDB_ASSIGN(auto dropped,
             cluster.get_registry().list_dropped_accounts(name, cluster.make_deadline()));
  std::erase_if(dropped, [&](const auto& record) { return record.id == source.id; });
  json::array passwords;
  if (dropped.empty()) {
    return passwords;
  }
  const AdminRequest request{"account/restore/list_passwords"};
  TDB_ASSIGN(const OwnerResponse copy, cluster.call_owner(source.name, request));
  const auto has_element = [&copy](const char* key, const json::value& value) {
    return std::ranges::count(copy.body.at(key).as_array(), value) > 0;
  };
  for (const cluster::AccountRecord& record : dropped) {
    if (has_element("ancestors", to_number(record.id))) {
      TDB_ASSIGN(const OwnerResponse original, cluster.call_owner(record.name, request));
      std::ranges::copy_if(
          original.body.at("passwords").as_array(), std::back_inserter(passwords),
          [&](const json::value& password) { return !has_element("passwords", password); });
    }
  }
  return passwords;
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

// A source that is a copy of the account's original gives up the logins that it held in its place.
Result<json::object> activate_logins(const ClusterClient& cluster, const std::string& account_name,
                                     const std::optional<cluster::AccountRecord>& source,
                                     std::uint64_t request_id) {
  const AdminRequest activation{"account/restore/activate_logins", {{"request_id", request_id}}};
  TDB_ASSIGN(OwnerResponse response, cluster.call_owner(account_name, activation));
  for (const json::value& login : response.body.at("logins").as_array()) {
    if (source && !source->drop && login.at("state") == "name_in_use") {
      TDB_TRY(cluster.call_owner(source->name,
                                 {"account/restore/release_login",
                                  {{"login", login.at("name")}, {"original", account_name}}}));
    }
  }
  TDB_ASSIGN(response, cluster.call_owner(account_name, activation));
  return std::move(response.body);
}

// Activates the logins. After a failed `creation`, the account may exist although its server has
// crashed before the reply.
Result<json::object> complete_restore(const ClusterClient& cluster, const std::string& account_name,
                                      const std::optional<cluster::AccountRecord>& source,
                                      std::uint64_t request_id, Result<json::object> creation) {
  if (!creation && !cluster.get_account(account_name)) {
    return creation;
  }
  const bool is_source_quarantined = creation && creation->contains("has_old_passwords");
  Result<json::object> result = activate_logins(
      cluster, account_name, is_source_quarantined ? std::nullopt : source, request_id);
  if (!creation && result.has_error(ErrorCode::kNotFound)) {
    return creation;
  }
  if (!result) {
    return make_error(ErrorCode::kInternal,
                      "account={} may lack some of its logins; drop it and repeat the restore: {}",
                      account_name, result.error().message);
  }
  if (!creation) {
    return result;
  }
  (*creation)["logins"] = result->at("logins");
  return creation;
}

Result<json::value> encode_target_time(Context& context, const RestoreOptions& options) {
  if (!options.time) {
    return json::value();
  }
  TDB_ASSIGN(const WallTime time, server::parse_time_or_time_of_day(
                                      *options.time, context.get_runtime().get_wall_time()));
  return json::value(server::format_time(time));
}

// The request is sent once: repeating a restore that has committed would discard later commits.
Result<json::object> send_in_place_restore(Context& context, const RestoreOptions& options,
                                           const json::value& time, File* snapshot_file) {
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  TDB_ASSIGN(const OwnerResponse account, cluster->call_owner(options.name, {"account/show"}));
  const json::object parameters = {{"account", options.name},
                                   {"database", encode_optional(options.database_name)},
                                   {"table", encode_optional(options.table_name)},
                                   {"clone", encode_optional(options.clone_name)},
                                   {"has_snapshot", snapshot_file != nullptr},
                                   {"to_sequence", encode_optional(options.sequence)},
                                   {"to_time", time}};
  const char* const operation = options.table_name || options.clone_name
                                    ? "account/restore_selection"
                                    : "account/restore_in_place";
  Result<json::object> result =
      cluster->call_server(account.record.owner.server, {operation, parameters, snapshot_file});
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
  return result;
}

Result<void> restore_in_place(Context& context, const RestoreOptions& options,
                              const json::value& time, File* snapshot_file) {
  if (snapshot_file == nullptr && !options.sequence && !options.time) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--in-place requires --to-sequence, --to-time or --snapshot");
  }
  TDB_ASSIGN(const json::object result,
             send_in_place_restore(context, options, time, snapshot_file));
  print_result(context, result,
               fmt::format("Restored {}{}{} to sequence {}. To undo that, restore it in place with "
                           "--to-sequence {}.",
                           options.name, options.database_name ? "/" + *options.database_name : "",
                           options.table_name ? "." + *options.table_name : "",
                           get_number(result, "sequence"), get_number(result, "undo_sequence")));
  return {};
}

Result<void> run_clone(Context& context, const CloneOptions& options) {
  const std::size_t separator = options.source_path.find('/');
  if (separator == std::string::npos ||
      !options.target_path.starts_with(options.source_path.substr(0, separator + 1))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected ACCOUNT/DATABASE and ACCOUNT/NEW_DATABASE of one account, found "
                      "\"{}\" and \"{}\"",
                      options.source_path, options.target_path);
  }
  RestoreOptions restore = options.restore;
  restore.name = options.source_path.substr(0, separator);
  restore.database_name = options.source_path.substr(separator + 1);
  restore.clone_name = options.target_path.substr(separator + 1);
  TDB_ASSIGN(const json::value time, encode_target_time(context, restore));
  TDB_ASSIGN(json::object result, send_in_place_restore(context, restore, time, nullptr));
  result.erase("undo_sequence");
  result["database"] = *restore.clone_name;
  print_result(context, result,
               fmt::format("Created {} from {} as of sequence {}.", options.target_path,
                           options.source_path, get_number(result, "sequence")));
  return {};
}

Result<void> run_restore(Context& context, const RestoreOptions& options) {
  if (options.restores_all != options.name.empty() ||
      options.restores_all == options.archive_url.empty()) {
    return Error{ErrorCode::kInvalidArgument, "either ACCOUNT or --all --archive URL is required"};
  }
  if (options.table_name && !options.database_name) {
    return make_error(ErrorCode::kInvalidArgument, "--table requires --database");
  }
  TDB_ASSIGN(const json::value time, encode_target_time(context, options));
  if (options.restores_all) {
    return restore_all_accounts(context, options.archive_url, time);
  }
  TDB_TRY(cluster::validate_name("account", options.name));
  TDB_TRY(validate_password_option(options.password));
  SnapshotFile snapshot;
  if (!options.snapshot_path.empty()) {
    TDB_ASSIGN(snapshot, open_snapshot_file(options.snapshot_path));
  }
  if (options.is_in_place) {
    return restore_in_place(context, options, time, snapshot.file.get());
  }
  if (options.database_name) {
    return make_error(ErrorCode::kInvalidArgument, "--database requires --in-place");
  }
  if (!snapshot.file && options.source_name.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--in-place, --snapshot or --from-account is required");
  }
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  if (cluster->get_account(options.name)) {
    return make_error(ErrorCode::kAlreadyExists, "account exists: name={}", options.name);
  }
  TDB_ASSIGN(const RestoreSource found, find_source(*cluster, options, snapshot));
  const std::optional<cluster::AccountRecord>& source = found.record;
  const std::uint64_t request_id = context.get_runtime().generate_random();
  const Result<json::array> original_passwords =
      source ? list_original_passwords(*cluster, options.name, *source) : json::array();
  if (!original_passwords) {
    print_diagnostic(fmt::format("Password changes of the dropped account {} are not applied: {}",
                                 options.name, original_passwords.error().message));
  }
  const json::object parameters = {
      {"account", options.name},
      {"request_id", request_id},
      {"original_passwords", original_passwords ? *original_passwords : json::array()},
      {"source", source ? source->name : snapshot.manifest.account_name},
      {"has_snapshot", snapshot.file != nullptr},
      {"has_source", source.has_value()},
      {"replays", !options.no_replay && found.supplies_change_logs},
      {"to_sequence", encode_optional(options.sequence)},
      {"to_time", time},
      {"password", encode_optional(options.password)}};
  TDB_ASSIGN(json::object result,
             complete_restore(*cluster, options.name, source, request_id,
                              send_restore(*cluster, source,
                                           {"account/restore", parameters, snapshot.file.get()})));
  result["name"] = options.name;
  if (server::get_flag(result, "has_old_passwords")) {
    print_diagnostic(
        "The original account is damaged, so passwords are those of the restored commit.");
  }
  if (server::get_flag(result, "has_removed_defaults")) {
    print_diagnostic(
        "The account's default autocommit=0 or sql_mode=NO_BACKSLASH_ESCAPES has been removed, "
        "because drivers would not notice it. Set it in each session that needs it.");
  }
  if (const auto log_damage = server::find_text(result, "log_damage")) {
    print_diagnostic("The account has all data, but no history from before the snapshot: " +
                     *log_damage);
  }
  print_contents(context, result,
                 fmt::format("Restored {} on {}", options.name, get_text(result, "server")));
  if (const json::array& logins = result.at("logins").as_array();
      !context.prints_json && !logins.empty()) {
    print_table({{"LOGIN", "name"}, {"STATE", "state"}}, logins);
  }
  return {};
}

}  // namespace

void add_backup_commands(Command root) {
  Command create = root.add_subcommand("snapshot", "Back up accounts")
                       .add_subcommand("create", "Write a consistent snapshot to a file");
  SnapshotOptions& snapshot_options = create.set_action(run_snapshot);
  create.add_parameter("ACCOUNT", snapshot_options.account_name, "The account").set_required();
  create.add_parameter("--output", snapshot_options.output_path, "A new file on this machine")
      .set_required();

  Command restore = root.add_subcommand(
      "restore", "Restore an account's earlier state, in place or as a new account");
  RestoreOptions& options = restore.set_action(run_restore);
  restore.add_parameter("ACCOUNT", options.name,
                        "A new account, or with --in-place an existing one");
  restore.add_parameter("--snapshot", options.snapshot_path, "A file from `snapshot create`");
  restore
      .add_parameter("--from-account", options.source_name,
                     "Use no snapshot file: replay this account's local and archived history")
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
  restore.add_parameter("--table", options.table_name, "With --database: restore only this table");
  restore.add_parameter("--archive", options.archive_url, "With --all: the archive's URL");
  restore.add_flag("--all", options.restores_all, "Fill an empty cluster from an archive")
      .exclude_option("--snapshot")
      .exclude_option("--from-account")
      .exclude_option("--to-sequence")
      .exclude_option("--no-replay")
      .exclude_option("--password")
      .exclude_option("--in-place")
      .exclude_option("--database");

  Command clone = root.add_subcommand("clone", "Copy a database within its account");
  CloneOptions& clone_options = clone.set_action(run_clone);
  clone.add_parameter("SOURCE", clone_options.source_path, "ACCOUNT/DATABASE").set_required();
  clone.add_parameter("TARGET", clone_options.target_path, "ACCOUNT/NEW_DATABASE").set_required();
  clone.add_parameter("--to-sequence", clone_options.restore.sequence,
                      "The last commit; by default the newest");
  clone
      .add_parameter("--to-time", clone_options.restore.time, "Include the commits up to this time")
      .exclude_option("--to-sequence");
}

}  // namespace tenantdb::cli
