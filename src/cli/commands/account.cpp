#include <algorithm>

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>

#include "cli/commands/commands.h"
#include "cli/password.h"
#include "cluster/options.h"

namespace tenantdb::cli {
namespace {

// Each page has its own deadline.
constexpr std::size_t kPageSize = 25'000;

struct AccountOptions {
  std::string name;
  std::string server;
  std::optional<std::string> password;
  bool only_placement = false;
  bool accepts_data_loss = false;
};

struct ListOptions {
  std::string server;
  std::string start_after;
  std::optional<std::uint64_t> limit;
};

struct PlacementOptions {
  std::string name;
  std::optional<std::string> copies;
};

json::object describe_placement(const cluster::AccountRecord& record) {
  json::array copies;
  for (const cluster::CopyLocation& member : cluster::list_full_members(record)) {
    copies.emplace_back(member.server);
  }
  return {
      {"name", record.name},
      {"server", record.owner.server},
      {"standby",
       record.standbys.empty() ? json::value() : json::value(record.standbys.front().server)},
      {"copies", std::move(copies)},
      {"copy_count", record.copy_count > 0 ? json::value(record.copy_count) : json::value()},
      {"witness", record.witness ? json::value(record.witness->location.server) : json::value()},
      {"commits_alone", record.commits_alone},
      {"epoch", to_number(record.epoch)},
      {"moving_to", record.move ? json::value(record.move->destination) : json::value()}};
}

Result<void> run_create(Context& context, const AccountOptions& options) {
  TDB_TRY(cluster::validate_name("account", options.name));
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  TDB_ASSIGN(const ChosenPassword password, choose_password(options.password));
  TDB_ASSIGN(const std::string server,
             cluster->create_account(options.name, password.text, options.server));
  json::object result = {{"name", options.name}, {"server", server}};
  std::string text = fmt::format("Created account {} on {}.", options.name, server);
  if (password.is_generated) {
    result["password"] = password.text;
    text += " Its password is " + password.text;
  } else if (!options.password) {
    text += " Its password was read from standard input.";
  }
  print_result(context, result, text);
  return {};
}

Result<void> run_show(Context& context, const AccountOptions& options) {
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  json::object account;
  if (options.only_placement) {
    TDB_ASSIGN(const cluster::AccountRecord record, cluster->get_account(options.name));
    account = describe_placement(record);
  } else {
    TDB_ASSIGN(const OwnerResponse response, cluster->call_owner(options.name, {"account/show"}));
    account = describe_placement(response.record);
    account.insert(response.body.begin(), response.body.end());
    if (response.record.drop) {
      account["state"] = "dropped";
    }
  }
  if (context.prints_json) {
    print_json(account);
    return {};
  }
  print_fields({{"Account", "name"},
                {"State", "state"},
                {"Server", "server"},
                {"Standby", "standby"},
                {"Moving to", "moving_to"},
                {"Epoch", "epoch"},
                {"Sequence", "sequence"},
                {"Data", "data_bytes", CellFormat::kByteCount},
                {"On disk", "disk_bytes", CellFormat::kByteCount}},
               account);
  if (const json::value* databases = account.if_contains("databases")) {
    print_line("");
    print_table({{"DATABASE", "name"},
                 {"POSITION", "position", CellFormat::kNumber},
                 {"OLDEST", "oldest_position", CellFormat::kNumber},
                 {"DATA", "data_bytes", CellFormat::kByteCount},
                 {"CHANGE LOG", "log_bytes", CellFormat::kByteCount},
                 {"CHECKSUM", "checksum"}},
                databases->as_array());
  }
  return {};
}

// Returns the accounts after `options.start_after`: all, or at least one more than `limit`.
Result<std::vector<cluster::AccountRecord>> read_accounts(const ClusterClient& cluster,
                                                          const ListOptions& options,
                                                          std::size_t limit) {
  const cluster::Registry registry = cluster.get_registry();
  std::vector<cluster::AccountRecord> records;
  if (!options.server.empty()) {
    TDB_TRY(cluster.get_server(options.server));
    TDB_ASSIGN(records, registry.list_accounts_on_server(options.server, cluster.make_deadline()));
    std::erase_if(records, [&](const auto& record) {
      return record.drop || record.name <= options.start_after;
    });
    std::ranges::sort(records, {}, &cluster::AccountRecord::name);
    return records;
  }
  for (std::optional start = options.start_after; start && records.size() <= limit;) {
    TDB_ASSIGN(const auto page,
               registry.list_accounts(*start, std::min(limit, kPageSize), cluster.make_deadline()));
    std::ranges::copy_if(page.accounts, std::back_inserter(records),
                         [](const auto& record) { return !record.drop; });
    start = page.next_start_after;
  }
  return records;
}

Result<void> run_list(Context& context, const ListOptions& options) {
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  const std::size_t limit = options.limit.value_or(SIZE_MAX);
  TDB_ASSIGN(const auto records, read_accounts(*cluster, options, limit));
  json::array rows;
  for (std::size_t index = 0; index < std::min(limit, records.size()); ++index) {
    rows.push_back(describe_placement(records[index]));
  }
  const json::value next = records.size() > limit ? rows.back().at("name") : json::value();
  if (context.prints_json) {
    print_json({{"accounts", rows}, {"next_after", next}});
    return {};
  }
  print_table({{"NAME", "name"},
               {"SERVER", "server"},
               {"STANDBY", "standby"},
               {"EPOCH", "epoch", CellFormat::kNumber},
               {"MOVING TO", "moving_to"}},
              rows);
  if (!next.is_null()) {
    print_diagnostic("More accounts follow: continue with --after " + format_cell(next));
  }
  return {};
}

Result<void> run_placement(Context& context, const PlacementOptions& options) {
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  if (options.copies) {
    int copy_count = 0;
    if (options.copies != "default" && (!absl::SimpleAtoi(*options.copies, &copy_count) ||
                                        copy_count < 1 || copy_count > cluster::kMaxCopyCount)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid --copies '{}': expected 1 to {}, or default", *options.copies,
                        cluster::kMaxCopyCount);
    }
    TDB_TRY(cluster->call_owner(options.name, {"account/placement", {{"copy_count", copy_count}}}));
  }
  TDB_ASSIGN(const cluster::AccountRecord record, cluster->get_account(options.name));
  std::vector<std::string> servers;
  for (const cluster::CopyLocation& member : cluster::list_full_members(record)) {
    servers.push_back(member.server);
  }
  print_result(
      context, describe_placement(record),
      fmt::format(
          "Account {} is to have {} copies, and has complete ones on {}.", record.name,
          record.copy_count > 0 ? std::to_string(record.copy_count) : "the default number of",
          absl::StrJoin(servers, ", ")));
  return {};
}

Result<void> run_discard(Context& context, const AccountOptions& options) {
  if (!options.accepts_data_loss) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the copy on server={} may be the only one; confirm with --accept-data-loss",
                      options.server);
  }
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  TDB_TRY(cluster->call_server(options.server, {"account/discard", {{"account", options.name}}}));
  print_result(context, {{"name", options.name}, {"server", options.server}},
               fmt::format("Deleted the copy of {} on {}.", options.name, options.server));
  return {};
}

template <typename Options>
Options& set_account_action(Command& command, Result<void> (*function)(Context&, const Options&)) {
  Options& options = command.set_action(function);
  command.add_parameter("NAME", options.name, "The account").set_required();
  return options;
}

}  // namespace

void add_account_commands(Command root) {
  Command group = root.add_subcommand("account", "Create, inspect and remove accounts");

  Command create = group.add_subcommand("create", "Create an account and its main login");
  AccountOptions& create_options = set_account_action(create, run_create);
  create.add_parameter("--server", create_options.server,
                       "The owner; by default one with free disk space and low load");
  create.add_parameter("--password", create_options.password,
                       "By default a line of standard input, or if that is empty a generated one");

  Command show = group.add_subcommand("show", "Show an account's placement and databases");
  show.add_flag("--placement", set_account_action(show, run_show).only_placement,
                "Read only the directory, which works while the owner is down");

  Command list = group.add_subcommand("list", "List accounts in name order");
  ListOptions& list_options = list.set_action(run_list);
  list.add_parameter("--server", list_options.server, "Only accounts with a copy on this server");
  list.add_parameter("--after", list_options.start_after, "Start after this name");
  list.add_parameter("--limit", list_options.limit, "The most accounts").set_range(1, 1'000'000);

  add_drop_commands(group);
  Command placement =
      group.add_subcommand("placement", "Show or set the number of an account's copies");
  placement.add_parameter(
      "--copies", set_account_action(placement, run_placement).copies,
      "1 to 3, or \"default\" for replication.copies; the owner adds or retires standbys");

  add_limits_command(group);
  add_access_commands(group);

  add_recover_command(group);

  Command discard =
      group.add_subcommand("discard", "Delete a copy that `status` lists as set aside");
  AccountOptions& discard_options = set_account_action(discard, run_discard);
  discard.add_parameter("--server", discard_options.server, "The server of the copy")
      .set_required();
  discard.add_flag("--accept-data-loss", discard_options.accepts_data_loss,
                   "Confirm that the copy is not needed");
}

}  // namespace tenantdb::cli
