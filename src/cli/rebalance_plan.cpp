#include "cli/rebalance_plan.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <unordered_map>

namespace tenantdb::cli {
namespace {

constexpr double kTolerance = 0.1;
// Shares are taken of at least this much for each server, so that a little data or a few commits
// in a small cluster do not outweigh the number of accounts.
constexpr double kMinBytesPerServer = 1 << 30;
constexpr double kMinCommitsPerServer = 1000;
// A move to the standby copies nothing, so it is preferred to a slightly better one.
constexpr double kStandbyPreference = 1.5;
constexpr double kMinGain = 1e-15;

class Scale {
 public:
  explicit Scale(const std::vector<ServerInventory>& servers) {
    for (const ServerInventory& server : servers) {
      for (const OwnedAccount& account : server.accounts) {
        ++account_count_;
        disk_bytes_ += static_cast<double>(account.disk_bytes);
        commit_rate_ += static_cast<double>(account.commits_per_second);
      }
    }
    const auto server_count = static_cast<double>(servers.size());
    disk_bytes_ = std::max(disk_bytes_, kMinBytesPerServer * server_count);
    commit_rate_ = std::max(commit_rate_, kMinCommitsPerServer * server_count);
  }

  double get_weight(const OwnedAccount& account) const {
    return 1 / account_count_ + static_cast<double>(account.disk_bytes) / disk_bytes_ +
           static_cast<double>(account.commits_per_second) / commit_rate_;
  }

 private:
  double account_count_ = 0;
  double disk_bytes_ = 0;
  double commit_rate_ = 0;
};

struct WeighedServer {
  ServerInventory inventory;  // Its accounts are those that may still move.
  double weight = 0;
  std::uint64_t disk_budget = 0;
  bool may_receive = true;  // Until no move to it has been found.
};

using MoveFilter = absl::FunctionRef<bool(const OwnedAccount&, const std::string& destination)>;

// Returns the index of the account whose move lowers the sum of the squared weights most.
std::optional<std::size_t> choose_account(const Scale& scale, const WeighedServer& source,
                                          const WeighedServer& destination, MoveFilter is_allowed) {
  std::optional<std::size_t> best_index;
  double best_gain = kMinGain;
  for (std::size_t index = 0; index < source.inventory.accounts.size(); ++index) {
    const OwnedAccount& account = source.inventory.accounts[index];
    const double weight = scale.get_weight(account);
    // Requiring a margin keeps nearly equal accounts from being exchanged for no real benefit.
    const double gain = weight * (source.weight - destination.weight - (1 + kTolerance) * weight) *
                        (account.standby == destination.inventory.name ? kStandbyPreference : 1);
    if (gain > best_gain && account.disk_bytes <= destination.disk_budget &&
        is_allowed(account, destination.inventory.name)) {
      best_index = index;
      best_gain = gain;
    }
  }
  return best_index;
}

// Requires: `servers` is sorted, the heaviest first.
std::optional<PlannedMove> plan_move(const Scale& scale, std::vector<WeighedServer>& servers,
                                     WeighedServer& destination, double mean_weight,
                                     MoveFilter is_allowed) {
  for (WeighedServer& source : servers) {
    if (source.weight <= mean_weight * (1 + kTolerance) &&
        destination.weight >= mean_weight * (1 - kTolerance)) {
      break;
    }
    if (const auto index = choose_account(scale, source, destination, is_allowed)) {
      std::vector<OwnedAccount>& accounts = source.inventory.accounts;
      const PlannedMove move{accounts[*index], source.inventory.name, destination.inventory.name};
      accounts.erase(accounts.begin() + static_cast<std::ptrdiff_t>(*index));
      source.weight -= scale.get_weight(move.account);
      destination.weight += scale.get_weight(move.account);
      destination.disk_budget -= move.account.disk_bytes;
      return move;
    }
  }
  return std::nullopt;
}

std::vector<PlannedMove> plan_moves(std::vector<ServerInventory> servers,
                                    std::size_t max_move_count, MoveFilter is_allowed) {
  const Scale scale(servers);
  std::vector<WeighedServer> weighed_servers;
  double mean_weight = 0;
  for (ServerInventory& inventory : servers) {
    WeighedServer server{.disk_budget = inventory.available_disk_bytes / 2};
    for (const OwnedAccount& account : inventory.accounts) {
      server.weight += scale.get_weight(account);
    }
    mean_weight += server.weight / static_cast<double>(servers.size());
    server.inventory = std::move(inventory);
    weighed_servers.push_back(std::move(server));
  }
  std::vector<PlannedMove> moves;
  while (moves.size() < max_move_count && weighed_servers.size() > 1) {
    std::ranges::stable_sort(weighed_servers, std::greater(), &WeighedServer::weight);
    const auto destination = std::find_if(weighed_servers.rbegin(), weighed_servers.rend(),
                                          std::mem_fn(&WeighedServer::may_receive));
    if (destination == weighed_servers.rend() || destination->weight >= mean_weight) {
      break;
    }
    if (auto move = plan_move(scale, weighed_servers, *destination, mean_weight, is_allowed)) {
      moves.push_back(std::move(*move));
    } else {
      destination->may_receive = false;
    }
  }
  return moves;
}

}  // namespace

std::vector<PlannedMove> plan_rebalance(std::vector<ServerInventory> servers,
                                        std::size_t max_move_count) {
  return plan_moves(std::move(servers), max_move_count,
                    [](const auto&, const auto&) { return true; });
}

std::vector<PlannedMove> plan_standby_rebalance(const std::vector<ServerInventory>& servers,
                                                std::size_t max_move_count) {
  std::unordered_map<std::string_view, const ServerInventory*> owners;
  std::map<std::string, std::vector<OwnedAccount>> accounts_by_standby;
  for (const ServerInventory& server : servers) {
    for (const OwnedAccount& account : server.accounts) {
      owners[account.name] = &server;
      accounts_by_standby[account.standby].push_back(account);
    }
  }
  std::vector<ServerInventory> standbys;
  for (const ServerInventory& server : servers) {
    standbys.push_back(
        {server.name, server.available_disk_bytes, std::move(accounts_by_standby[server.name])});
  }
  return plan_moves(std::move(standbys), max_move_count,
                    [&](const OwnedAccount& account, const std::string& destination) {
                      return std::ranges::count(owners.at(account.name)->peers, destination) != 0;
                    });
}

void apply_moves(const std::vector<PlannedMove>& moves, std::vector<ServerInventory>& servers) {
  for (PlannedMove move : moves) {
    std::erase_if(std::ranges::find(servers, move.source, &ServerInventory::name)->accounts,
                  [&](const OwnedAccount& account) { return account.name == move.account.name; });
    if (move.account.standby == move.destination) {
      move.account.standby = move.source;
    }
    std::ranges::find(servers, move.destination, &ServerInventory::name)
        ->accounts.push_back(std::move(move.account));
  }
}

}  // namespace tenantdb::cli
