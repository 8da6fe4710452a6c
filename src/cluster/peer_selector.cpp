#include "cluster/peer_selector.h"

#include <algorithm>

#include "cluster/directory/placement.h"

namespace tenantdb::cluster {
namespace {

// Moves bring standbys on arbitrary servers, which are kept up to this many links per peer.
constexpr std::size_t kMaxLinksPerPeer = 4;
constexpr Duration kAvoidanceDuration = 30s;
constexpr Duration kCacheDuration = 1s;
constexpr Duration kCacheDurationPerServer = 80ms;

}  // namespace

PeerSelector::PeerSelector(Runtime& runtime, Directory& directory, AddressBook& addresses,
                           ServerIdentity identity, ClusterOptions options)
    : runtime_(runtime),
      registry_(directory),
      identity_(std::move(identity)),
      options_(options),
      successors_(runtime, directory, addresses, identity_.name, options_) {}

Result<std::string> PeerSelector::choose_peer(const std::vector<std::string>& excluded_servers,
                                              bool requires_other_zone, bool requires_member_lists,
                                              bool requires_confirmed_disk) {
  TDB_ASSIGN(const auto listing, successors_.get_listing(get_placement_cache_duration()));
  const std::lock_guard guard(mutex_);
  if (std::ranges::all_of(listing->servers, &ServerRecord::draining)) {
    return make_error(ErrorCode::kNotFound, "no other server is available: server={}",
                      identity_.name);
  }
  const TimePoint now = runtime_.now();
  std::erase_if(failure_times_,
                [&](const auto& entry) { return entry.second + kAvoidanceDuration <= now; });
  const WallTime wall_time = runtime_.get_wall_time();
  for (const Duration avoidance_duration : {kAvoidanceDuration, options_.placement_interval}) {
    std::vector<ServerRecord> servers = listing->servers;
    std::erase_if(servers, [&](const ServerRecord& server) TDB_REQUIRES(mutex_) {
      const auto failure = failure_times_.find(server.identity.name);
      return (failure != failure_times_.end() && now < failure->second + avoidance_duration) ||
             std::ranges::count(excluded_servers, server.identity.name) != 0 ||
             (requires_member_lists && !server.supports_member_lists) ||
             (requires_other_zone && server.identity.zone == identity_.zone);
    });
    if (requires_confirmed_disk) {
      remove_unconfirmed_disks(servers, wall_time);
    }
    if (std::optional<std::string> peer =
            choose_server(select_peers(identity_.zone, servers, options_.peer_count, wall_time),
                          wall_time, runtime_.generate_random())) {
      return std::move(*peer);
    }
  }
  return make_error(ErrorCode::kResourceExhausted,
                    "the other servers are unreachable, full or draining, or have a copy or an "
                    "unconfirmed disk: server={}",
                    identity_.name);
}

void PeerSelector::avoid_server(const std::string& server) {
  const std::lock_guard guard(mutex_);
  failure_times_[server] = runtime_.now();
}

Result<std::vector<ServerRecord>> PeerSelector::list_peers() {
  TDB_ASSIGN(const auto listing, successors_.get_listing(get_placement_cache_duration()));
  return select_peers(identity_.zone, listing->servers, options_.peer_count,
                      runtime_.get_wall_time());
}

std::vector<ServerRecord> PeerSelector::list_witness_peers(
    const std::vector<std::string>& excluded_servers) {
  const auto listing = successors_.get_any_listing(kCacheDuration);
  std::vector<ServerRecord> servers;
  std::ranges::copy_if(listing->servers, std::back_inserter(servers),
                       [&](const ServerRecord& server) {
                         return server.supports_member_lists &&
                                std::ranges::count(excluded_servers, server.identity.name) == 0;
                       });
  return select_peers(identity_.zone, servers, options_.peer_count, listing->read_time);
}

Result<std::vector<ServerRecord>> PeerSelector::list_all_witness_servers(
    bool is_urgent, const std::vector<std::string>& log_servers, std::string_view full_log_server) {
  TDB_ASSIGN(const auto listing,
             successors_.get_listing(is_urgent ? options_.retry_interval : kCacheDuration));
  std::vector<ServerRecord> servers;
  std::ranges::copy_if(
      listing->servers, std::back_inserter(servers), [&](const ServerRecord& server) {
        return server.supports_member_lists &&
               (has_disk_space(server) || server.identity.name == full_log_server) &&
               (!server.draining || std::ranges::count(log_servers, server.identity.name) != 0);
      });
  return servers;
}

Result<StandbyPlacement> PeerSelector::review_standby(const std::string& server,
                                                      std::size_t link_count) {
  TDB_ASSIGN(const std::vector<ServerRecord> peers, list_peers());
  const auto is_server = [&](const ServerRecord& peer) { return peer.identity.name == server; };
  const bool is_peer = std::ranges::any_of(peers, is_server);
  if (!peers.empty() && !is_peer && link_count > kMaxLinksPerPeer * options_.peer_count) {
    return StandbyPlacement::kNeedsPeer;
  }
  if (peers.empty() || peers.front().identity.zone == identity_.zone) {
    return identity_.zone.empty() ? StandbyPlacement::kFinal : StandbyPlacement::kProvisional;
  }
  if (is_peer) {
    return StandbyPlacement::kFinal;
  }
  TDB_ASSIGN(const ServerRecord record,
             registry_.get_server(
                 server, runtime_.now() + registry_.get_timeout(options_.directory_timeout)));
  return record.identity.zone == identity_.zone ? StandbyPlacement::kNeedsOtherZone
                                                : StandbyPlacement::kFinal;
}

// A long listing is costly for the directory. An outdated one costs a candidate that its server
// refuses, which ends the longer duration.
Duration PeerSelector::get_placement_cache_duration() {
  const auto server_count = static_cast<int>(successors_.get_server_count());
  const std::lock_guard guard(mutex_);
  return failure_times_.empty() ? std::max(kCacheDuration, server_count * kCacheDurationPerServer)
                                : kCacheDuration;
}

}  // namespace tenantdb::cluster
