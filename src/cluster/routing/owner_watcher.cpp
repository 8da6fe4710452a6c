#include "cluster/routing/owner_watcher.h"

#include <algorithm>

#include "base/probe.h"
#include "cluster/peer_protocol.h"
#include "cluster/routing/route_publisher.h"

namespace tenantdb::cluster {
namespace {

constexpr Duration kSilenceTimeout = 3 * kRouteHeartbeatInterval;
// Polls are frequent while a failover is due, and rare for an owner that stays down.
constexpr Duration kFailoverPollInterval = 50ms;
constexpr Duration kFailoverDuration = 3s;
constexpr Duration kOutagePollInterval = 500ms;
constexpr Duration kIdleTimeout = 30s;

}  // namespace

void OwnerWatcher::watch_owner(const std::string& server, std::shared_ptr<RouteEntry> entry) {
  const std::lock_guard guard(mutex_);
  if (stopped_.is_set()) {
    return;
  }
  const auto [position, is_new] = entries_by_server_.try_emplace(server);
  const AccountId account_id = entry->get_account_id();
  position->second[account_id] = std::move(entry);
  if (is_new) {
    tasks_.spawn(
        "owner watch", [this, server] { run_watch(server); }, Placement::kControlLoop);
  }
}

void OwnerWatcher::stop() {
  {
    const std::lock_guard guard(mutex_);
    stopped_.set();
  }
  tasks_.join();
}

void OwnerWatcher::run_watch(const std::string& server) {
  Runtime& runtime = context_.runtime;
  std::unique_ptr<net::RpcStream> stream;
  TimePoint healthy_time = runtime.now();
  TimePoint cleanup_time = runtime.now() + kIdleTimeout;
  Duration timeout = kSilenceTimeout;
  bool was_healthy = true;
  while (!stopped_.is_set()) {
    const bool is_healthy = receive_event(server, stream, timeout);
    // One more poll after an outage finds the events that were missed during it.
    if (!std::exchange(was_healthy, is_healthy) || !is_healthy) {
      poll_directory(server);
    }
    const TimePoint now = runtime.now();
    if (is_healthy) {
      healthy_time = now;
      timeout = kSilenceTimeout;
    } else {
      timeout =
          now - healthy_time < kFailoverDuration ? kFailoverPollInterval : kOutagePollInterval;
    }
    if (now >= cleanup_time) {
      if (!remove_unused_entries(server)) {
        return;
      }
      cleanup_time = now + kIdleTimeout;
    }
  }
}

bool OwnerWatcher::receive_event(const std::string& server, std::unique_ptr<net::RpcStream>& stream,
                                 Duration timeout) {
  const TimePoint deadline = context_.runtime.now() + timeout;
  if (!stream) {
    stream = rpc_.open_stream(context_.addresses.find_address(server).value(), net::Lane::kControl,
                              kRouteWatchMethod);
  }
  wire::RouteEvent event;
  if (const Result<void> result = receive_message(*stream, event, deadline); !result.ok()) {
    if (!result.has_error(ErrorCode::kTimeout)) {
      stream.reset();
      stopped_.wait_until(deadline);
    }
    return false;
  }
  if (event.has_record()) {
    apply_event(server, event);
    return true;
  }
  return !event.is_isolated();
}

void OwnerWatcher::apply_event(const std::string& server, const wire::RouteEvent& event) {
  const Result<AccountRecord> record = from_wire(event.record());
  if (!record.ok()) {
    return;
  }
  std::unique_lock lock(mutex_);
  const Entries& entries = entries_by_server_.at(server);
  const auto position = entries.find(record->id);
  if (position == entries.end()) {
    return;
  }
  const std::shared_ptr<RouteEntry> entry = position->second;
  lock.unlock();
  const bool is_announcement = event.is_announcement() && record->move;
  const std::string& target = is_announcement ? record->move->destination : record->owner.server;
  if (!event.address().empty() && target != context_.local_server) {
    context_.addresses.remember_address(target, event.address());
    rpc_.warm_up(event.address(), net::Lane::kSession);
    rpc_.warm_up(event.address(), net::Lane::kControl);
  }
  entry->observe_record(*record);
}

void OwnerWatcher::poll_directory(const std::string& server) {
  std::vector<std::shared_ptr<RouteEntry>> entries;
  std::vector<std::string> names;
  {
    const std::lock_guard guard(mutex_);
    for (const auto& [account_id, entry] : entries_by_server_.at(server)) {
      if (entry->is_owned_by(server)) {
        entries.push_back(entry);
        names.push_back(entry->get_account_name());
      }
    }
  }
  TDB_PROBE("cluster.route_poll");
  const auto records = context_.registry.get_accounts(names, context_.get_read_deadline());
  for (std::size_t index = 0; records.ok() && index < entries.size(); ++index) {
    entries[index]->observe_lookup((*records)[index]);
  }
}

bool OwnerWatcher::remove_unused_entries(const std::string& server) {
  const std::lock_guard guard(mutex_);
  Entries& entries = entries_by_server_.at(server);
  std::erase_if(entries, [&](const auto& entry) { return !entry.second->renew_watch(server); });
  if (entries.empty()) {
    entries_by_server_.erase(server);
    return false;
  }
  return true;
}

}  // namespace tenantdb::cluster
