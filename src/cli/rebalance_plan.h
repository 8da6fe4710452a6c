#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace tenantdb::cli {

struct OwnedAccount {
  std::string name;
  std::string standby;  // Empty without one.
  std::uint64_t disk_bytes = 0;
  std::uint64_t commits_per_second = 0;
};

struct ServerInventory {
  std::string name;
  std::uint64_t available_disk_bytes = 0;
  std::vector<OwnedAccount> accounts;
  std::vector<std::string> peers;  // The servers on which it places standbys.
};

struct PlannedMove {
  OwnedAccount account;
  std::string source;
  std::string destination;
};

// Plans at most `max_move_count` moves, each from a heavy server to the lightest one, until every
// server's weight is within a tenth of the mean or no move helps. An account's weight is the sum of
// its shares of all accounts, of all disk bytes and of all commits. No account moves twice, and no
// server receives more than half of its available disk space.
std::vector<PlannedMove> plan_rebalance(std::vector<ServerInventory> servers,
                                        std::size_t max_move_count);

// The same for standbys, which move only to a peer of their owner. That keeps them out of the
// owner's zone, and bounds the number of links.
std::vector<PlannedMove> plan_standby_rebalance(const std::vector<ServerInventory>& servers,
                                                std::size_t max_move_count);

// Predicts the result of moving owners. An owner that moves to its standby exchanges roles with it.
void apply_moves(const std::vector<PlannedMove>& moves, std::vector<ServerInventory>& servers);

}  // namespace tenantdb::cli
