#include "cli/commands/commands.h"
#include "cluster/directory/record_codec.h"
#include "server/units.h"

namespace tenantdb::cli {
namespace {

struct DropOptions {
  std::string name;
  std::optional<std::string> new_name;
  bool purges = false;
};

struct ListOptions {
  std::optional<std::string> name;
};

Result<void> purge_account(const ClusterClient& cluster, const cluster::AccountRecord& record) {
  if (record.is_undecided) {
    return cluster.get_registry().remove_undecided_account(record, cluster.make_deadline());
  }
  if (const auto result = cluster.call_owner(record.name, {"account/drop"}); !result) {
    // A retry finds no account if the first attempt succeeded.
    const Result<bool> is_purged =
        cluster.get_registry().has_tombstone(record.id, cluster.make_deadline());
    if (!is_purged.ok() || !*is_purged) {
      return result.error();
    }
  }
  return {};
}

// Never resolves `name` to a dropped account, which a repeated --purge would then delete.
Result<cluster::AccountRecord> get_account_to_drop(const ClusterClient& cluster,
                                                   const std::string& name) {
  Result<cluster::AccountRecord> record = cluster.get_account(name);
  if (record.has_error(ErrorCode::kNotFound)) {
    TDB_ASSIGN(const auto dropped,
               cluster.get_registry().list_dropped_accounts(name, cluster.make_deadline()));
    if (!dropped.empty()) {
      return make_error(ErrorCode::kNotFound,
                        "{}; `account drop {} --purge` deletes the dropped one",
                        record.error().message, dropped.front().name);
    }
  }
  return record;
}

Result<void> run_drop(Context& context, const DropOptions& options) {
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  TDB_ASSIGN(const cluster::AccountRecord record, get_account_to_drop(*cluster, options.name));
  json::object result = {{"name", options.name}, {"state", "dropped"}, {"kept_as", nullptr}};
  if (options.purges) {
    TDB_TRY(purge_account(*cluster, record));
    const auto archives =
        cluster->get_registry().list_entries(cluster::kArchivePrefix, cluster->make_deadline());
    std::string message = fmt::format("Deleted account {}.", options.name);
    if (!archives.ok() || !archives->empty()) {
      result["archive_erasure"] = "pending";
      message += describe_pending_erasure(record.id);
    }
    // One of them may be the same customer's account from before a loss.
    if (const auto dropped =
            cluster->get_registry().list_dropped_accounts(options.name, cluster->make_deadline())) {
      for (const cluster::AccountRecord& other : *dropped) {
        message += fmt::format(" The dropped account {} remains.", other.name);
      }
    }
    print_result(context, result, message);
    return {};
  }
  if (record.is_undecided) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "account={} is undecided and has no owner to keep it; run `account recover` "
                      "first, or delete it with --purge",
                      record.name);
  }
  TDB_TRY(cluster->call_owner(record.name, {"account/drop_with_grace_period"}, record.id));
  result["kept_as"] =
      record.drop ? record.name : cluster::make_dropped_name(record.name, record.id);
  print_result(
      context, result,
      fmt::format("Dropped account {0}. `account undrop {0}` restores it during the grace period.",
                  options.name));
  return {};
}

Result<cluster::AccountRecord> get_account_to_undrop(const ClusterClient& cluster,
                                                     const std::string& name,
                                                     const std::string& new_name) {
  TDB_ASSIGN(const auto dropped,
             cluster.get_registry().list_dropped_accounts(name, cluster.make_deadline()));
  if (!dropped.empty()) {
    return dropped.front();
  }
  if (auto record = cluster.get_account(name);
      record ? record->drop.has_value() : !record.has_error(ErrorCode::kNotFound)) {
    return record;
  }
  // Repeating the command with NAME~ID completes an interrupted one.
  if (auto record = cluster.get_account(new_name);
      record && name.ends_with(cluster::make_dropped_name("", record->id))) {
    return record;
  }
  return make_error(ErrorCode::kNotFound, "no dropped account is in its grace period: name={}",
                    name);
}

Result<void> run_undrop(Context& context, const DropOptions& options) {
  const std::string former_name =
      options.name.substr(0, options.name.find(cluster::kDroppedNameSeparator));
  const std::string name = options.new_name.value_or(former_name);
  TDB_TRY(cluster::validate_name("account", name));
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  TDB_ASSIGN(const cluster::AccountRecord record,
             get_account_to_undrop(*cluster, options.name, name));
  const auto response =
      cluster->call_owner(record.name, {"account/undrop", {{"new_name", name}}}, record.id);
  if (response.has_error(ErrorCode::kAlreadyExists)) {
    return make_error(ErrorCode::kAlreadyExists, "{}; choose another name with --as",
                      response.error().message);
  }
  if (!response) {
    return make_error(response.error().code, "{}; to retry, run `account undrop {} --as {}`",
                      response.error().message, cluster::make_dropped_name(former_name, record.id),
                      name);
  }
  const json::array& logins = response->body.at("logins").as_array();
  for (const json::value& login : logins) {
    if (login.at("state") != "restored") {
      print_diagnostic(
          "tenantdb: warning: a login cannot connect, since its name is in use: login=" +
          format_cell(login.at("name")));
    }
  }
  const std::string& server = response->record.owner.server;
  print_result(context,
               {{"name", name}, {"server", server}, {"state", "undropped"}, {"logins", logins}},
               fmt::format("Restored account {} on {}.", name, server));
  return {};
}

Result<void> run_list(Context& context, const ListOptions& options) {
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  TDB_ASSIGN(const auto records,
             cluster->get_registry().list_dropped_accounts(options.name, cluster->make_deadline()));
  json::array rows;
  for (const cluster::AccountRecord& record : records) {
    rows.push_back(
        {{"name", record.name},
         {"server", record.owner.server},
         {"standby",
          record.standbys.empty() ? json::value() : json::value(record.standbys.front().server)},
         {"drop_time", server::format_time(record.drop->time)},
         {"remaining_seconds", record.drop->remaining_time / 1s}});
  }
  if (context.prints_json) {
    print_json({{"accounts", rows}});
  } else {
    print_table({{"NAME", "name"},
                 {"SERVER", "server"},
                 {"STANDBY", "standby"},
                 {"DROPPED", "drop_time"},
                 {"REMAINING SECONDS", "remaining_seconds", CellFormat::kNumber}},
                rows);
  }
  return {};
}

}  // namespace

void add_drop_commands(Command group) {
  Command drop = group.add_subcommand(
      "drop", "Free an account's name and logins, and delete its data after 7 days");
  DropOptions& drop_options = drop.set_action(run_drop);
  drop.add_parameter("NAME", drop_options.name, "The account").set_required();
  drop.add_flag("--purge", drop_options.purges, "Delete all its data and history at once");

  Command undrop = group.add_subcommand("undrop", "Restore the account last dropped under a name");
  DropOptions& undrop_options = undrop.set_action(run_undrop);
  undrop
      .add_parameter("NAME", undrop_options.name,
                     "Its former name, or one that `account dropped` lists")
      .set_required();
  undrop.add_parameter("--as", undrop_options.new_name,
                       "A new name for the account and its main login");

  Command list = group.add_subcommand("dropped", "List the dropped accounts that can be restored");
  list.add_parameter("NAME", list.set_action(run_list).name, "Only those dropped under this name");
}

}  // namespace tenantdb::cli
