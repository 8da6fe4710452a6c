#include "net/host_cache.h"

#include <algorithm>

namespace tenantdb::net {
namespace {

// Well below the timeout of a probe of a peer.
constexpr Duration kRefreshTimeout = 50ms;

}  // namespace

Result<std::vector<SocketAddress>> HostCache::resolve_address(const std::string& address,
                                                              TimePoint deadline) {
  if (!has_host_name(address)) {
    return net::resolve_address(runtime_, address);
  }
  std::unique_lock lock(mutex_);
  Entry& entry = entries_[address];
  if (!entry.lookup_time) {
    entry.lookup_time = runtime_.now();
    lookups_.spawn("host lookup", [this, address] { run_lookup(address); });
  }
  if (!entry.candidates.empty()) {
    deadline = std::min(deadline, *entry.lookup_time + kRefreshTimeout);
  }
  lookup_ended_.wait_until(lock, deadline, [&entry, start_time = entry.lookup_time] {
    return entry.lookup_time != start_time;
  });
  if (entry.candidates.empty()) {
    return entry.error.value_or(
        make_error(ErrorCode::kTimeout, "no name server has answered: address={}", address));
  }
  std::vector<SocketAddress> candidates = entry.candidates;
  std::stable_partition(candidates.begin(), candidates.end(), [&](const SocketAddress& candidate) {
    return candidate.to_string() == entry.preferred_candidate;
  });
  return candidates;
}

void HostCache::prefer_candidate(const std::string& address, const SocketAddress& candidate) {
  const std::lock_guard guard(mutex_);
  entries_[address].preferred_candidate = candidate.to_string();
}

void HostCache::run_lookup(const std::string& address) {
  auto candidates = net::resolve_address(runtime_, address);
  const std::lock_guard guard(mutex_);
  Entry& entry = entries_[address];
  entry.lookup_time.reset();
  if (candidates.ok()) {
    entry.candidates = std::move(*candidates);
  } else {
    entry.error = candidates.error();
  }
  lookup_ended_.notify_all();
}

}  // namespace tenantdb::net
