#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "cluster/directory/labels.h"

// Which accounts one server gives to which others, as pure functions. See journal/balancing.md.
namespace tenantdb::server {

// By falling priority.
enum class Resource : std::uint8_t { kDisk, kCpu, kCommits, kAccounts };
inline constexpr std::array kResources{Resource::kDisk, Resource::kCpu, Resource::kCommits,
                                       Resource::kAccounts};

// In bytes, CPU seconds per second, commits per second, and owned accounts.
struct Amounts {
  double& operator[](Resource resource) { return values[static_cast<std::size_t>(resource)]; }
  double operator[](Resource resource) const { return values[static_cast<std::size_t>(resource)]; }

  std::array<double, kResources.size()> values{};
};

struct ServerUsage {
  std::string name;
  Amounts amounts;
  // Servers are even if their amounts are the same fractions of these.
  Amounts capacities{{1, 1, 1, 1}};
  bool accepts_accounts = true;
  cluster::Labels labels;
};

struct MovableAccount {
  std::string name;
  Amounts amounts;
  std::vector<std::string> standbys;
  cluster::Labels required_labels;
};

struct BalancingMove {
  std::string account;
  std::string destination;
  Resource resource = Resource::kCpu;
  Amounts amounts;  // What the destination gains.
  // With more of `resource`, the destination would not make the move worthwhile.
  double max_destination_amount = 0;
  std::string reason;
};

// Whether `server` is far enough above the mean of itself and `others` to give accounts away.
// The threshold is lower after it has begun to, so that it does not stop just below the first one.
bool is_overloaded(const ServerUsage& server, std::span<const ServerUsage> others,
                   Resource resource, bool is_relief_running = false);
// Returns a bounded number of moves from `server` to `others`, which bring it near the mean of
// `resource`. Each lowers the higher load of its two servers, and overloads its destination with no
// resource of a higher priority.
std::vector<BalancingMove> plan_relief(ServerUsage server, std::vector<ServerUsage> others,
                                       std::vector<MovableAccount> accounts, Resource resource);

}  // namespace tenantdb::server
