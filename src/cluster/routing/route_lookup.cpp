#include "cluster/routing/route_lookup.h"

#include <algorithm>
#include <set>

#include "base/probe.h"
#include "cluster/peer_protocol.h"
#include "net/rpc_relay.h"

namespace tenantdb::cluster {
namespace {

constexpr Duration kQueryTimeout = 1s;
// As a Source's relay, it stands for the ring successors. No server has this name.
constexpr char kSuccessorRelay[] = "*";
constexpr std::size_t kSuccessorCount = 3;
constexpr Duration kSuccessorCacheDuration = 10s;

bool is_own_relay(const RouteEntry& entry, const std::string& server) {
  return std::ranges::count(entry.list_possible_relays(), server) != 0;
}

}  // namespace

// The sender's cache may be older than this process's, which a failed route refreshes.
void remember_addresses(RoutingContext& context, const wire::RouteEvent& event) {
  for (const wire::ServerAddress& server : event.addresses()) {
    context.addresses.suggest_address(server.name(), server.address());
  }
}

void RouteLookup::ask_server(const std::string& server, const std::shared_ptr<RouteEntry>& entry,
                             const std::string& relay) {
  queue_lookup({server, relay}, entry);
}

void RouteLookup::find_relay(const std::string& owner, const std::shared_ptr<RouteEntry>& entry) {
  entry->set_unreachable(owner, true);
  context_.report_silence(owner);
  for (const std::string& relay : entry->list_possible_relays()) {
    queue_lookup({owner, relay}, entry);
  }
  if (const std::optional<CopyLocation> standby = entry->get_record().get_first_standby();
      !standby || standby->server == context_.local_server) {
    queue_lookup({owner, kSuccessorRelay}, entry);
  }
}

void RouteLookup::read_directory(const std::shared_ptr<RouteEntry>& entry) {
  queue_lookup({}, entry);
}

Result<std::string> RouteLookup::resolve_address(const std::string& server, TimePoint deadline) {
  if (std::optional<std::string> address = context_.addresses.find_address(server)) {
    return std::move(*address);
  }
  const std::shared_ptr<AddressRead> read = start_address_read(server);
  if (!read || !read->done.wait_until(deadline)) {
    return make_error(ErrorCode::kUnavailable, "the address is not known yet: server={}", server);
  }
  return *read->result;
}

std::shared_ptr<RouteLookup::AddressRead> RouteLookup::start_address_read(
    const std::string& server) {
  const std::lock_guard guard(mutex_);
  if (is_stopped_) {
    return nullptr;
  }
  std::shared_ptr<AddressRead>& read = address_reads_[server];
  if (!read) {
    read = std::make_shared<AddressRead>();
    const auto run_read = [this, server, read] {
      read->result = context_.addresses.resolve_address(server, context_.get_read_deadline());
      const std::lock_guard read_guard(mutex_);
      address_reads_.erase(server);
      read->done.set();
    };
    tasks_.spawn("address lookup", run_read, Placement::kControlLoop);
  }
  return read;
}

void RouteLookup::stop() {
  {
    const std::lock_guard guard(mutex_);
    is_stopped_ = true;
  }
  tasks_.join();
}

void RouteLookup::queue_lookup(const Source& source, const std::shared_ptr<RouteEntry>& entry) {
  const std::lock_guard guard(mutex_);
  if (is_stopped_) {
    return;
  }
  const auto [queue, is_new] = queues_.try_emplace(source);
  queue->second.emplace(entry->get_account_id(), entry);
  if (!is_new) {
    return;
  }
  const auto run_queries = [this, source] {
    for (Entries entries = take_batch(source); !entries.empty(); entries = take_batch(source)) {
      // Whoever still lacks an answer asks again.
      if (source.relay == kSuccessorRelay) {
        std::ignore = ask_through_successors(source.server, entries);
        continue;
      }
      const Result<void> result =
          source.server.empty() ? query_directory(entries) : query_server(source, entries);
      if (!source.relay.empty()) {
        for (const auto& [account_id, entry] : entries) {
          // The owner keeps the relayed sessions' locks only until its resume timeout.
          if (entry->observe_relay(source.server, source.relay, result.ok())) {
            for (const std::string& relay : entry->list_possible_relays()) {
              ask_server(source.server, entry, relay);
            }
            ask_server(source.server, entry, kSuccessorRelay);
          } else if (!result.ok() && entry->needs_relay(source.server) &&
                     is_own_relay(*entry, source.relay)) {
            ask_server(source.server, entry, kSuccessorRelay);
          }
        }
      }
    }
  };
  tasks_.spawn("route lookup", run_queries, Placement::kControlLoop);
}

RouteLookup::Entries RouteLookup::take_batch(const Source& source) {
  const std::lock_guard guard(mutex_);
  Entries entries = std::exchange(queues_.at(source), {});
  if (entries.empty() || is_stopped_) {
    queues_.erase(source);
    return {};
  }
  return entries;
}

Result<void> RouteLookup::ask_through_successors(const std::string& owner, const Entries& entries) {
  std::unique_lock lock(mutex_);
  Successors& successors = successors_[owner];  // Only this source's task uses it.
  lock.unlock();
  if (context_.runtime.now() >= successors.expiry_time) {
    TDB_ASSIGN(const auto servers, context_.registry.list_ring_successors(
                                       owner, kSuccessorCount, context_.get_read_deadline()));
    successors = {.expiry_time = context_.runtime.now() + kSuccessorCacheDuration};
    for (const ServerRecord& server : servers) {
      successors.servers.push_back(server.identity.name);
    }
    std::erase(successors.servers, context_.local_server);
  }
  for (const std::string& relay : successors.servers) {
    for (const auto& [account_id, entry] : entries) {
      // The entry's own relays are asked separately, and their failure leads here.
      if (!is_own_relay(*entry, relay)) {
        queue_lookup({owner, relay}, entry);
      }
    }
  }
  return {};
}

Result<void> RouteLookup::query_server(const Source& source, const Entries& entries) {
  TDB_ASSIGN(const std::string address, context_.resolve_address(source.server, source.relay));
  wire::RouteQuery query;
  for (const auto& [account_id, entry] : entries) {
    query.add_account_ids(to_number(account_id));
  }
  const TimePoint deadline = context_.runtime.now() + kQueryTimeout;
  if (!source.relay.empty()) {
    TDB_ASSIGN(const std::string relay_address, context_.resolve_address(source.relay, ""));
    wire::RouteQuery request;
    request.set_relay_target(source.server);
    TDB_TRY(query_routes(rpc_, relay_address, request, deadline));
  }
  TDB_ASSIGN(const wire::RouteAnswer answer, query_routes(rpc_, address, query, deadline));
  for (const wire::RouteEvent& event : answer.events()) {
    TDB_ASSIGN(const AccountRecord record, from_wire(event.record()));
    if (const auto entry = entries.find(record.id); entry != entries.end()) {
      remember_addresses(context_, event);
      entry->second->observe_record(record);
    }
  }
  return {};
}

Result<void> RouteLookup::query_directory(const Entries& entries) {
  TDB_PROBE("cluster.route_poll");
  std::vector<std::string> names;
  for (const auto& [account_id, entry] : entries) {
    names.push_back(entry->get_account_name());
  }
  TDB_ASSIGN(const auto records,
             context_.registry.get_accounts(names, context_.get_read_deadline()));
  std::set<std::string> owners;
  for (std::size_t index = 0; const auto& [account_id, entry] : entries) {
    const std::optional<AccountRecord>& record = records[index++];
    entry->observe_lookup(record);
    if (record && record->owner.server != context_.local_server) {
      owners.insert(record->owner.server);
    }
  }
  std::ignore = context_.addresses.refresh_addresses({owners.begin(), owners.end()},
                                                     context_.get_read_deadline());
  for (const auto& [account_id, entry] : entries) {
    entry->check_address();
  }
  return {};
}

}  // namespace tenantdb::cluster
