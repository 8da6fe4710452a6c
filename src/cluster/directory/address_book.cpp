#include "cluster/directory/address_book.h"

#include <algorithm>

namespace tenantdb::cluster {

std::optional<std::string> AddressBook::find_address(const std::string& server) const {
  const std::lock_guard guard(mutex_);
  const auto entry = addresses_.find(server);
  return entry == addresses_.end() ? std::nullopt : std::optional(entry->second);
}

bool AddressBook::has_address(const std::string& address) const {
  const std::lock_guard guard(mutex_);
  return std::ranges::any_of(addresses_,
                             [&](const auto& entry) { return entry.second == address; });
}

void AddressBook::remember_address(const std::string& server, const std::string& address) {
  const std::lock_guard guard(mutex_);
  addresses_[server] = address;
}

Result<std::string> AddressBook::resolve_address(const std::string& server, TimePoint deadline) {
  if (std::optional<std::string> address = find_address(server)) {
    return std::move(*address);
  }
  return refresh_address(server, deadline);
}

Result<std::string> AddressBook::refresh_address(const std::string& server, TimePoint deadline) {
  Result<ServerRecord> record = registry_.get_server(server, deadline);
  if (!record.ok()) {
    return make_error(ErrorCode::kUnavailable, "unknown address: {}", record.error().message);
  }
  remember_address(server, record->identity.peer_address);
  return std::move(record->identity.peer_address);
}

}  // namespace tenantdb::cluster
