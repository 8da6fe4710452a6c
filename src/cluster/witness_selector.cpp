#include "cluster/witness_selector.h"

#include <algorithm>

namespace tenantdb::cluster {
namespace {

constexpr Duration kMinExclusion = 1s;
constexpr Duration kMaxExclusion = 16s;
constexpr Duration kPollInterval = 2ms;

}  // namespace

Result<std::optional<std::string>> WitnessSelector::choose_server() {
  // A slow disk is better than none.
  for (const bool excludes_degraded : {true, false}) {
    std::vector<std::string> excluded_servers = list_excluded_servers();
    if (excludes_degraded) {
      std::ranges::copy(context_.list_unfit_peers(), std::back_inserter(excluded_servers));
    }
    TDB_ASSIGN(const std::vector<ServerRecord> peers, peers_.list_witness_peers(excluded_servers));
    if (std::optional<std::string> server =
            cluster::choose_server(find_reachable_servers(peers), context_.runtime.get_wall_time(),
                                   context_.runtime.generate_random())) {
      return server;
    }
    for (const ServerRecord& peer : peers) {
      record_failure(peer.identity.name);
    }
  }
  return std::nullopt;
}

std::vector<ServerRecord> WitnessSelector::find_reachable_servers(
    const std::vector<ServerRecord>& servers) {
  std::vector<std::shared_ptr<OutgoingLink>> links;
  for (const ServerRecord& server : servers) {
    links.push_back(links_.open_link(server.identity.name));
  }
  // A link to a silent server fails by itself, after `standby_timeout`.
  const TimePoint deadline = context_.runtime.now() + context_.options.get_feed_timeout();
  for (;; context_.runtime.sleep_for(kPollInterval)) {
    std::vector<ServerRecord> reachable_servers;
    for (std::size_t index = 0; index < links.size(); ++index) {
      if (links[index]->peer_incarnation != Incarnation{} && !links[index]->has_failed()) {
        reachable_servers.push_back(servers[index]);
      }
    }
    if (!reachable_servers.empty() || context_.runtime.now() >= deadline ||
        std::ranges::all_of(links, &OutgoingLink::has_failed)) {
      return reachable_servers;
    }
  }
}

void WitnessSelector::record_failure(const std::string& server) {
  const TimePoint now = context_.runtime.now();
  const std::lock_guard guard(mutex_);
  // All accounts that had a member there report the same failure.
  if (Exclusion& exclusion = exclusions_[server]; now >= exclusion.end_time) {
    exclusion.duration = std::clamp(2 * exclusion.duration, kMinExclusion, kMaxExclusion);
    exclusion.end_time = now + exclusion.duration;
  }
}

std::vector<std::string> WitnessSelector::list_excluded_servers() {
  const TimePoint now = context_.runtime.now();
  const std::lock_guard guard(mutex_);
  std::erase_if(exclusions_,
                [&](const auto& entry) { return entry.second.end_time + kMaxExclusion < now; });
  std::vector<std::string> servers;
  for (const auto& [server, exclusion] : exclusions_) {
    if (now < exclusion.end_time) {
      servers.push_back(server);
    }
  }
  return servers;
}

}  // namespace tenantdb::cluster
