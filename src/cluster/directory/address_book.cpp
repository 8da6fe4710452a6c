#include "cluster/directory/address_book.h"

#include <algorithm>

#include "base/probe.h"
#include "cluster/directory/record_codec.h"

namespace tenantdb::cluster {

std::optional<std::string> AddressBook::find_address(const std::string& server) const {
  const std::lock_guard guard(mutex_);
  const auto entry = entries_.find(server);
  return entry == entries_.end() || entry->second.address.empty()
             ? std::nullopt
             : std::optional(entry->second.address);
}

bool AddressBook::has_address(const std::string& address) const {
  const std::lock_guard guard(mutex_);
  return std::ranges::any_of(entries_,
                             [&](const auto& entry) { return entry.second.address == address; });
}

void AddressBook::suggest_address(const std::string& server, const std::string& address) {
  const std::lock_guard guard(mutex_);
  entries_.try_emplace(server, Entry{address});
}

Result<void> AddressBook::admit_process(const std::string& server, const std::string& address,
                                        Incarnation incarnation) {
  const std::lock_guard guard(mutex_);
  Entry& entry = entries_[server];
  if (incarnation < entry.incarnation) {
    TDB_PROBE("cluster.replaced_process_refused");
    return make_error(ErrorCode::kUnavailable,
                      "the process has been replaced or removed: server={} rpc_address={}", server,
                      address);
  }
  if (incarnation > entry.incarnation || !entry.is_verified) {
    entry = {address, incarnation, /*is_verified=*/true};
  }
  return {};
}

Result<std::string> AddressBook::resolve_address(const std::string& server, TimePoint deadline) {
  if (std::optional<std::string> address = find_address(server)) {
    return std::move(*address);
  }
  return read_address(server, Priority::kUrgent, deadline);
}

Result<std::string> AddressBook::resolve_verified_address(const std::string& server,
                                                          TimePoint deadline) {
  return is_verified(server) ? resolve_address(server, deadline)
                             : read_address(server, Priority::kUrgent, deadline);
}

bool AddressBook::is_verified(const std::string& server) const {
  const std::lock_guard guard(mutex_);
  const auto entry = entries_.find(server);
  return entry != entries_.end() && entry->second.is_verified;
}

Result<std::string> AddressBook::refresh_address(const std::string& server, TimePoint deadline) {
  return read_address(server, Priority::kNormal, deadline);
}

Result<std::string> AddressBook::read_address(const std::string& server, Priority priority,
                                              TimePoint deadline) {
  const std::vector keys{make_server_key(server), make_incarnation_key(server)};
  const auto entries = priority == Priority::kUrgent ? directory_.get_urgent_entries(keys, deadline)
                                                     : directory_.get_entries(keys, deadline);
  Result<std::string> address =
      entries.ok() ? apply_entries(server, entries->front(), entries->back()) : entries.error();
  if (!address.ok()) {
    return make_error(ErrorCode::kUnavailable, "unknown address: {}", address.error().message);
  }
  return address;
}

Result<void> AddressBook::refresh_addresses(const std::vector<std::string>& servers,
                                            TimePoint deadline) {
  return refresh_addresses(servers, [&](const std::vector<std::string>& keys) {
    return directory_.get_entries(keys, deadline);
  });
}

Result<void> AddressBook::refresh_addresses(const std::vector<std::string>& servers,
                                            Reader read_keys) {
  constexpr std::size_t kMaxServerCount = kMaxDirectoryOperations / 2 - 2;
  for (std::size_t start = 0; start < servers.size(); start += kMaxServerCount) {
    const std::size_t count = std::min(servers.size() - start, kMaxServerCount);
    std::vector<std::string> keys;
    for (std::size_t index = 0; index < count; ++index) {
      keys.push_back(make_server_key(servers[start + index]));
      keys.push_back(make_incarnation_key(servers[start + index]));
    }
    TDB_ASSIGN(const auto entries, read_keys(std::move(keys)));
    for (std::size_t index = 0; index < count; ++index) {
      std::ignore =
          apply_entries(servers[start + index], entries[2 * index], entries[2 * index + 1]);
    }
  }
  return {};
}

Result<std::string> AddressBook::apply_entries(const std::string& server,
                                               const DirectoryEntry& registration,
                                               const DirectoryEntry& holder) {
  const Result<ServerRecord> record = decode_server(registration);
  if (!record.ok() && holder.revision == kAbsent) {
    return record.error();
  }
  const Incarnation incarnation = decode_incarnation(holder);
  const std::lock_guard guard(mutex_);
  Entry& entry = entries_[server];
  // An answer may be older than the cache. But incarnations are not ordered across a loss of the
  // directory's data.
  if (incarnation >= entry.incarnation ||
      get_generation(holder.revision) > get_generation(get_start_revision(entry.incarnation))) {
    entry = {record.ok() ? record->identity.peer_address : entry.address, incarnation,
             entry.is_verified || record.ok()};
  }
  TDB_TRY(record);
  return record->identity.peer_address;
}

}  // namespace tenantdb::cluster
