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

bool accepts_copies(const ServerRecord& server, WallTime now) {
  const std::uint64_t required_bytes =
      std::min(kMinAvailableBytes, server.load.total_disk_bytes / 20);
  return !server.draining && now - server.update_time < 3 * kMaxRegistrationInterval &&
         server.load.available_disk_bytes > required_bytes;
}

Result<void> check_placement_rule(std::span<const ServerRecord> servers,
                                  const Labels& required_labels, std::size_t copy_count) {
  const std::size_t server_count = std::ranges::count_if(servers, [&](const ServerRecord& server) {
    return !server.draining && has_labels(server.identity.labels, required_labels);
  });
  if (!required_labels.empty() && server_count < std::min(copy_count, servers.size())) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "too few servers that are not draining have the labels: required_labels=[{}] "
                      "server_count={} copy_count={}",
                      format_labels(required_labels), server_count, copy_count);
  }
  return {};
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

Result<std::string> choose_first_owner(std::vector<ServerRecord> servers,
                                       const Labels& required_labels, Runtime& runtime,
                                       absl::FunctionRef<bool(const ServerRecord&)> is_ready) {
  TDB_TRY(check_placement_rule(servers, required_labels, /*copy_count=*/1));
  const WallTime now = runtime.get_wall_time();
  std::erase_if(servers, [&](const ServerRecord& server) {
    return !has_labels(server.identity.labels, required_labels);
  });
  remove_unconfirmed_disks(servers, now);
  while (const std::optional<std::string> name =
             choose_server(servers, now, runtime.generate_random())) {
    const auto server = std::ranges::find(
        servers, *name, [](const ServerRecord& record) { return record.identity.name; });
    if (is_ready(*server)) {
      return *name;
    }
    servers.erase(server);
  }
  return Error{ErrorCode::kUnavailable,
               "no server accepts accounts: each is down, draining or short of disk space, or "
               "has a new disk that `tenantdb drain SERVER --cancel` must confirm"};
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
