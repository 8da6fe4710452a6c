#include "cluster/directory/placement.h"

#include <algorithm>

namespace tenantdb::cluster {
namespace {

// A server at this commit rate, or with this many copies, is half as likely to be drawn as an idle
// and empty one.
constexpr double kReferenceCommitRate = 10'000;
constexpr double kReferenceCopyCount = 100;
constexpr std::uint64_t kMinAvailableBytes = std::uint64_t{1} << 30;

double get_weight(const ServerLoad& load) {
  const auto copy_count = static_cast<double>(load.owner_count + load.standby_count);
  const auto commit_rate = static_cast<double>(load.commits_per_second);
  return static_cast<double>(load.available_disk_bytes) /
         ((1 + commit_rate / kReferenceCommitRate) * (1 + copy_count / kReferenceCopyCount));
}

}  // namespace

bool has_disk_space(const ServerRecord& server) {
  const std::uint64_t required_bytes =
      std::min(kMinAvailableBytes, server.load.total_disk_bytes / 20);
  return server.load.available_disk_bytes > required_bytes;
}

bool has_capacity(const ServerRecord& server) {
  return !server.draining && has_disk_space(server);
}

bool accepts_copies(const ServerRecord& server, WallTime now) {
  return has_capacity(server) && now - server.update_time < 3 * kMaxRegistrationInterval;
}

void remove_unconfirmed_disks(std::vector<ServerRecord>& servers, WallTime now) {
  std::erase_if(servers,
                [&](const ServerRecord& server) { return now < server.disk.confirmation_time; });
}

std::string describe_unconfirmed_disk(const std::string& server) {
  return fmt::format(
      "{0} has a new disk; if its volume is mounted, confirm that with `tenantdb drain {0} "
      "--cancel`",
      server);
}

std::optional<std::string> choose_server(std::span<const ServerRecord> servers, WallTime now,
                                         std::uint64_t random) {
  std::vector<double> cumulative_weights;
  double total_weight = 0;
  for (const ServerRecord& server : servers) {
    total_weight += accepts_copies(server, now) ? get_weight(server.load) : 0;
    cumulative_weights.push_back(total_weight);
  }
  const double fraction = static_cast<double>(random >> 32) * 0x1p-32;
  const auto chosen = std::ranges::upper_bound(cumulative_weights, fraction * total_weight);
  if (chosen == cumulative_weights.end()) {
    return std::nullopt;
  }
  return servers[chosen - cumulative_weights.begin()].identity.name;
}

std::vector<ServerRecord> select_peers(const std::string& zone,
                                       std::span<const ServerRecord> ring_successors,
                                       std::size_t peer_count, WallTime now) {
  std::vector<ServerRecord> other_zones;
  std::vector<ServerRecord> same_zone;
  for (const ServerRecord& server : ring_successors) {
    auto& peers = server.identity.zone == zone ? same_zone : other_zones;
    if (peers.size() < peer_count && accepts_copies(server, now)) {
      peers.push_back(server);
    }
  }
  return other_zones.empty() ? same_zone : other_zones;
}

}  // namespace tenantdb::cluster
