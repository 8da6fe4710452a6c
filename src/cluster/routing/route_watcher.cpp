#include "cluster/routing/route_watcher.h"

#include "cluster/peer_protocol.h"
#include "cluster/routing/route_publisher.h"

namespace tenantdb::cluster {
namespace {

// A server sends its first event as soon as the stream is open.
constexpr Duration kFirstEventTimeout = 300ms;
constexpr Duration kSilenceTimeout = 3 * kRouteHeartbeatInterval;
// Lookups are frequent at the start of an outage, and rare for a server that stays down.
constexpr Duration kEarlyOutageDuration = 3s;
constexpr Duration kEarlyLookupInterval = 200ms;
constexpr Duration kLateLookupInterval = 1s;
// Each move leaves a watch of its source behind, which costs heartbeats until then.
constexpr Duration kCleanupInterval = 3s;

}  // namespace

void RouteWatcher::watch_server(const std::string& server,
                                const std::shared_ptr<RouteEntry>& entry) {
  std::unique_lock lock(mutex_);
  if (stopped_.is_set()) {
    return;
  }
  const auto [position, is_new_watch] = watches_.try_emplace(server);
  const bool is_new_entry =
      position->second.entries.insert_or_assign(entry->get_account_id(), entry).second;
  const Contact contact = position->second.contact;
  if (is_new_watch) {
    tasks_.spawn(
        "route watch", [this, server] { run_watch(server); }, Placement::kControlLoop);
  }
  lock.unlock();
  if (contact == Contact::kSilent) {
    if (entry->is_owned_by(server)) {
      lookup_.find_relay(server, entry);
    }
  } else if (is_new_entry) {
    lookup_.ask_server(server, entry);
  }
}

void RouteWatcher::stop() {
  {
    const std::lock_guard guard(mutex_);
    stopped_.set();
  }
  tasks_.join();
}

void RouteWatcher::run_watch(const std::string& server) {
  Runtime& runtime = context_.runtime;
  std::shared_ptr<net::RpcStream> stream;
  TimePoint healthy_time = runtime.now();
  TimePoint directory_time = runtime.now();
  TimePoint cleanup_time = runtime.now() + kCleanupInterval;
  for (Duration timeout = kFirstEventTimeout; !stopped_.is_set();) {
    const Contact contact = receive_event(server, stream, timeout);
    const TimePoint now = runtime.now();
    if (contact == Contact::kHealthy) {
      healthy_time = now;
    }
    const Duration interval =
        now - healthy_time < kEarlyOutageDuration ? kEarlyLookupInterval : kLateLookupInterval;
    const bool reads_directory = contact != Contact::kHealthy && now >= directory_time;
    if (reads_directory) {
      directory_time = now + interval;
    }
    handle_contact(server, contact, reads_directory);
    timeout = contact == Contact::kSilent ? interval : kSilenceTimeout;
    if (!stream) {
      stopped_.wait_until(now + interval);
    }
    if (now >= cleanup_time) {
      if (!remove_unused_entries(server)) {
        return;
      }
      cleanup_time = now + kCleanupInterval;
    }
  }
}

RouteWatcher::Contact RouteWatcher::receive_event(const std::string& server,
                                                  std::shared_ptr<net::RpcStream>& stream,
                                                  Duration timeout) {
  if (!stream) {
    const auto address = context_.addresses.resolve_address(server, context_.get_read_deadline());
    if (!address.ok()) {
      return Contact::kSilent;
    }
    stream = rpc_.open_stream(*address, net::Lane::kControl, kRouteWatchMethod);
  }
  wire::RouteEvent event;
  if (const Result<void> result = receive_message(*stream, event, context_.runtime.now() + timeout);
      !result.ok()) {
    if (!result.has_error(ErrorCode::kTimeout)) {
      stream.reset();
    }
    return Contact::kSilent;
  }
  if (event.has_record()) {
    const std::optional<AccountRecord> record = apply_event(server, event);
    if (event.announcement_id() != 0) {
      answer_announcement(stream, event.announcement_id(), record);
    }
  }
  return event.is_isolated() ? Contact::kIsolated : Contact::kHealthy;
}

std::optional<AccountRecord> RouteWatcher::apply_event(const std::string& server,
                                                       const wire::RouteEvent& event) {
  const Result<AccountRecord> record = from_wire(event.record());
  if (!record.ok()) {
    return std::nullopt;
  }
  std::unique_lock lock(mutex_);
  const auto& entries = watches_.at(server).entries;
  const auto position = entries.find(record->id);
  const std::shared_ptr<RouteEntry> entry =
      position == entries.end() ? nullptr : position->second.lock();
  lock.unlock();
  if (!entry) {
    return std::nullopt;
  }
  remember_addresses(context_, event);
  entry->observe_record(*record);
  return *record;
}

void RouteWatcher::answer_announcement(std::shared_ptr<net::RpcStream> stream,
                                       std::uint64_t announcement_id,
                                       const std::optional<AccountRecord>& record) {
  std::optional<std::string> address;
  if (record && record->move && record->move->destination != context_.local_server) {
    address = context_.addresses.find_address(record->move->destination);
  }
  tasks_.spawn(
      "announcement",
      [this, stream = std::move(stream), announcement_id, address] {
        const TimePoint deadline = context_.runtime.now() + kAnnouncementTimeout;
        if (address) {
          rpc_.warm_up(*address, net::Lane::kSession, deadline);
        }
        wire::AnnouncementReply reply;
        reply.set_announcement_id(announcement_id);
        std::ignore = send_message(*stream, reply, deadline);  // The watch sees the same error.
      },
      Placement::kCurrentLoop);
}

void RouteWatcher::handle_contact(const std::string& server, Contact contact,
                                  bool reads_directory) {
  std::unique_lock lock(mutex_);
  const bool was_silent = std::exchange(watches_.at(server).contact, contact) == Contact::kSilent;
  lock.unlock();
  const bool is_silent = contact == Contact::kSilent;
  if (!is_silent && !was_silent && !reads_directory) {
    return;
  }
  for (const std::shared_ptr<RouteEntry>& entry : list_entries(server)) {
    if (was_silent && !is_silent) {
      entry->set_unreachable(server, false);
      lookup_.ask_server(server, entry);
    }
    if (entry->is_owned_by(server)) {
      if (is_silent) {
        lookup_.find_relay(server, entry);
      }
      if (reads_directory || !is_silent) {
        lookup_.read_directory(entry);
      }
    }
  }
}

std::vector<std::shared_ptr<RouteEntry>> RouteWatcher::list_entries(const std::string& server) {
  std::vector<std::shared_ptr<RouteEntry>> entries;
  const std::lock_guard guard(mutex_);
  for (const auto& [account_id, weak_entry] : watches_.at(server).entries) {
    if (std::shared_ptr<RouteEntry> entry = weak_entry.lock()) {
      entries.push_back(std::move(entry));
    }
  }
  return entries;
}

bool RouteWatcher::remove_unused_entries(const std::string& server) {
  const std::lock_guard guard(mutex_);
  auto& entries = watches_.at(server).entries;
  std::erase_if(entries, [&](const auto& element) {
    // The route table holds one reference.
    const bool has_sessions = element.second.use_count() > 1;
    const std::shared_ptr<RouteEntry> entry = element.second.lock();
    return !entry || !entry->renew_watch(server, has_sessions);
  });
  if (entries.empty()) {
    watches_.erase(server);
    return false;
  }
  return true;
}

}  // namespace tenantdb::cluster
