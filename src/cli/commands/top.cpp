#include <algorithm>
#include <array>

#include "cli/commands/commands.h"
#include "cli/fleet_rows.h"

namespace tenantdb::cli {
namespace {

struct TopOptions {
  std::string server;
  std::uint64_t limit = 20;
  std::optional<std::string> resource;
  bool by_size = false;
};

struct Resource {
  std::string_view name;
  std::string_view key;
  // Shares are of at least this total, so that a resource which is hardly used decides nothing.
  double min_total;
};

constexpr std::array<Resource, 5> kLoadResources = {{{"cpu", "cpu_percent", 10},
                                                     {"memory", "memory_bytes", 1e9},
                                                     {"reads", "read_bytes_per_second", 1e8},
                                                     {"writes", "written_bytes_per_second", 1e7},
                                                     {"commits", "commits_per_second", 1}}};

Result<std::vector<Resource>> select_resources(const TopOptions& options) {
  if (options.by_size && options.resource) {
    return make_error(ErrorCode::kInvalidArgument, "--by and --by-size exclude each other");
  }
  if (options.by_size) {
    return std::vector<Resource>{{"size", "disk_bytes", 1}};
  }
  if (!options.resource) {
    return std::vector(kLoadResources.begin(), kLoadResources.end());
  }
  const auto* resource = std::ranges::find(kLoadResources, *options.resource, &Resource::name);
  if (resource == kLoadResources.end()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--by: expected cpu, memory, reads, writes or commits, found \"{}\"",
                      *options.resource);
  }
  return std::vector{*resource};
}

// Descending by the sum of each account's shares of `resources`.
void sort_accounts(json::array& accounts, const std::vector<Resource>& resources) {
  const auto get_usage = [](const json::value& account, const Resource& resource) {
    return account.at(resource.key).to_number<double>();
  };
  std::vector<double> totals;
  for (const Resource& resource : resources) {
    double total = 0;
    for (const json::value& account : accounts) {
      total += get_usage(account, resource);
    }
    totals.push_back(std::max(total, resource.min_total));
  }
  std::ranges::stable_sort(accounts, std::greater(), [&](const json::value& account) {
    double share_sum = 0;
    for (std::size_t index = 0; index < resources.size(); ++index) {
      share_sum += get_usage(account, resources[index]) / totals[index];
    }
    return share_sum;
  });
}

Result<std::vector<Result<json::object>>> list_copies(const ClusterClient& cluster,
                                                      const std::string& server) {
  if (server.empty()) {
    TDB_ASSIGN(const auto servers, cluster.list_servers());
    return cluster.query_servers(servers, {"copies/list"});
  }
  TDB_ASSIGN(const json::object response, cluster.call_server(server, {"copies/list"}));
  return std::vector<Result<json::object>>(1, response);
}

Result<void> run_top(Context& context, const TopOptions& options) {
  TDB_ASSIGN(const std::vector<Resource> resources, select_resources(options));
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  TDB_ASSIGN(auto responses, list_copies(*cluster, options.server));
  FleetRows copies = collect_rows(std::move(responses), "copies");
  json::array accounts;
  for (json::value& copy : copies.rows) {
    if (copy.at("role") == "owner") {
      accounts.push_back(std::move(copy));
    }
  }
  sort_accounts(accounts, resources);
  accounts.resize(std::min(accounts.size(), options.limit));
  print_rows(context, "accounts",
             {{"ACCOUNT", "account"},
              {"SERVER", "server"},
              {"CPU %", "cpu_percent", CellFormat::kNumber},
              {"MEMORY", "memory_bytes", CellFormat::kByteCount},
              {"READ/S", "read_bytes_per_second", CellFormat::kByteCount},
              {"WRITTEN/S", "written_bytes_per_second", CellFormat::kByteCount},
              {"COMMITS/S", "commits_per_second", CellFormat::kNumber},
              {"TRANSACTIONS", "open_transactions", CellFormat::kNumber},
              {"DATA", "data_bytes", CellFormat::kByteCount},
              {"DISK", "disk_bytes", CellFormat::kByteCount}},
             accounts);
  return copies.check_complete("accounts");
}

}  // namespace

void add_top_command(Command root) {
  Command top = root.add_subcommand("top", "Show the accounts that use the most resources");
  TopOptions& options = top.set_action(run_top);
  top.add_parameter("--server", options.server, "Only the accounts that this server owns");
  top.add_parameter("--limit", options.limit, "The number of accounts");
  top.add_parameter("--by", options.resource,
                    "Order by cpu, memory, reads, writes or commits instead of all together");
  top.add_flag("--by-size", options.by_size, "Order by disk space");
}

}  // namespace tenantdb::cli
