#include "server/balancing/policy.h"

#include <algorithm>
#include <optional>

namespace tenantdb::server {
namespace {

// Multiples of the mean. A relief aims at the second, and goes on while the load exceeds the first.
constexpr double kContinuationFactor = 1.2;
constexpr double kTargetFactor = 1.1;
// A move to a standby copies nothing, so it is preferred unless a copy gains this much more.
constexpr double kSwitchPreference = 4;
// No move leaves its destination's disk fuller than this.
constexpr double kMaxDiskFraction = 0.85;

struct ResourceRule {
  std::string_view name;
  // The multiple of the mean at which a relief starts. It is higher for the noisy measurements.
  double overload_factor = 0;
  // A smaller excess over the mean is ignored. It is in the unit of the amounts, or for the disk a
  // fraction of its capacity.
  double min_excess = 0;
  // A move must take away at least this fraction of its server's amount.
  double min_fraction = 0;
  std::size_t max_move_count = 0;
};

constexpr std::array<ResourceRule, kResources.size()> kRules = {
    {{"disk_bytes", 1.3, 0.1, 0.001, 2},
     {"cpu_count", 1.6, 0.05, 0.01, 4},
     {"commits_per_second", 1.6, 500, 0.01, 4},
     {"account_count", 1.3, 3, 0, 16}}};

const ResourceRule& get_rule(Resource resource) {
  return kRules[static_cast<std::size_t>(resource)];
}

double get_load(const ServerUsage& server, Resource resource) {
  return server.amounts[resource] / server.capacities[resource];
}

double get_min_excess(const ServerUsage& server, Resource resource) {
  return get_rule(resource).min_excess *
         (resource == Resource::kDisk ? server.capacities[resource] : 1);
}

// The load that each server would have if all were even.
double get_mean_load(const ServerUsage& server, std::span<const ServerUsage> others,
                     Resource resource) {
  double amount = server.amounts[resource];
  double capacity = server.capacities[resource];
  for (const ServerUsage& other : others) {
    amount += other.accepts_accounts ? other.amounts[resource] : 0;
    capacity += other.accepts_accounts ? other.capacities[resource] : 0;
  }
  return amount / capacity;
}

// The amount up to which `server` counts as even.
double get_target_amount(const ServerUsage& server, double mean_load, Resource resource) {
  const double mean_amount = mean_load * server.capacities[resource];
  return std::max(kTargetFactor * mean_amount, mean_amount + get_min_excess(server, resource) / 3);
}

class ReliefPlanner {
 public:
  ReliefPlanner(ServerUsage server, std::vector<ServerUsage> others, Resource resource)
      : server_(std::move(server)), others_(std::move(others)), resource_(resource) {
    for (const Resource each : kResources) {
      mean_loads_[each] = get_mean_load(server_, others_, each);
    }
  }

  // Removes the chosen account from `accounts`.
  std::optional<BalancingMove> plan_move(std::vector<MovableAccount>& accounts) {
    if (server_.amounts[resource_] <=
        get_target_amount(server_, mean_loads_[resource_], resource_)) {
      return std::nullopt;
    }
    double best_score = 0;
    auto best_account = accounts.end();
    ServerUsage* best_destination = nullptr;
    for (auto account = accounts.begin(); account != accounts.end(); ++account) {
      for (ServerUsage& destination : others_) {
        if (const double score = rate_move(*account, destination); score > best_score) {
          best_score = score;
          best_account = account;
          best_destination = &destination;
        }
      }
    }
    if (best_destination == nullptr) {
      return std::nullopt;
    }
    BalancingMove move = apply_move(*best_account, *best_destination);
    accounts.erase(best_account);
    return move;
  }

 private:
  static Amounts get_moved_amounts(const MovableAccount& account, const ServerUsage& destination) {
    Amounts amounts = account.amounts;
    if (std::ranges::count(account.standbys, destination.name) != 0) {
      amounts[Resource::kDisk] = 0;
    }
    return amounts;
  }

  // Afterwards the destination must be clearly below the source's present load. Otherwise the move
  // would only exchange the two, and the next one would undo it.
  double get_max_amount(const ServerUsage& destination, double moved_amount) const {
    const double margin = std::max((kTargetFactor - 1) * server_.amounts[resource_],
                                   get_min_excess(server_, resource_) / 3);
    return (server_.amounts[resource_] - margin) / server_.capacities[resource_] *
               destination.capacities[resource_] -
           moved_amount;
  }

  bool has_room(const ServerUsage& destination, const Amounts& amounts) const {
    for (const Resource resource : kResources) {
      const double amount = destination.amounts[resource] + amounts[resource];
      const bool is_negligible = amounts[resource] <= get_min_excess(destination, resource) / 100;
      if (resource < resource_ && !is_negligible &&
          amount > get_target_amount(destination, mean_loads_[resource], resource)) {
        return false;
      }
    }
    return amounts[Resource::kDisk] == 0 ||
           destination.amounts[Resource::kDisk] + amounts[Resource::kDisk] <=
               kMaxDiskFraction * destination.capacities[Resource::kDisk];
  }

  // 0 for a move that is not allowed.
  double rate_move(const MovableAccount& account, const ServerUsage& destination) const {
    const Amounts amounts = get_moved_amounts(account, destination);
    const double amount = amounts[resource_];
    if (!destination.accepts_accounts ||
        amount < get_rule(resource_).min_fraction * server_.amounts[resource_] ||
        destination.amounts[resource_] > get_max_amount(destination, amount) ||
        !cluster::has_labels(destination.labels, account.required_labels) ||
        !has_room(destination, amounts)) {
      return 0;
    }
    // The decrease of the sum of the squared loads, each weighted by its capacity.
    const double gain =
        amount *
        (2 * (get_load(server_, resource_) - get_load(destination, resource_)) -
         amount / server_.capacities[resource_] - amount / destination.capacities[resource_]);
    if (std::ranges::count(account.standbys, destination.name) != 0) {
      return gain * kSwitchPreference;
    }
    // Accounts count alike, so the smallest is the cheapest to copy.
    return resource_ == Resource::kAccounts ? gain / (1 + amounts[Resource::kDisk] / (1 << 30))
                                            : gain;
  }

  BalancingMove apply_move(const MovableAccount& account, ServerUsage& destination) {
    const Amounts amounts = get_moved_amounts(account, destination);
    BalancingMove move{account.name,
                       destination.name,
                       resource_,
                       amounts,
                       get_max_amount(destination, amounts[resource_]),
                       fmt::format("{} is {:.4g} here, {:.4g} at an even share, {:.4g} on the "
                                   "destination and {:.4g} for the account",
                                   get_rule(resource_).name, server_.amounts[resource_],
                                   mean_loads_[resource_] * server_.capacities[resource_],
                                   destination.amounts[resource_], amounts[resource_])};
    for (const Resource resource : kResources) {
      server_.amounts[resource] -= amounts[resource];
      destination.amounts[resource] += amounts[resource];
    }
    return move;
  }

  ServerUsage server_;
  std::vector<ServerUsage> others_;
  const Resource resource_;
  Amounts mean_loads_;
};

}  // namespace

bool is_overloaded(const ServerUsage& server, std::span<const ServerUsage> others,
                   Resource resource, bool is_relief_running) {
  const double factor =
      is_relief_running ? kContinuationFactor : get_rule(resource).overload_factor;
  const double mean_amount = get_mean_load(server, others, resource) * server.capacities[resource];
  return server.amounts[resource] >
         std::max(factor * mean_amount, mean_amount + get_min_excess(server, resource));
}

std::vector<BalancingMove> plan_relief(ServerUsage server, std::vector<ServerUsage> others,
                                       std::vector<MovableAccount> accounts, Resource resource) {
  ReliefPlanner planner(std::move(server), std::move(others), resource);
  std::vector<BalancingMove> moves;
  while (moves.size() < get_rule(resource).max_move_count) {
    std::optional<BalancingMove> move = planner.plan_move(accounts);
    if (!move) {
      break;
    }
    moves.push_back(std::move(*move));
  }
  return moves;
}

}  // namespace tenantdb::server
