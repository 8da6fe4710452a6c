#include "net/host_name_cache.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>

#include "net/socket_address.h"

namespace tenantdb::net {
namespace {

constexpr Duration kNameLifetime = 300s;
// Also that of the previous name, after a lookup that has failed.
constexpr Duration kFailureLifetime = 10s;
constexpr Duration kPermitTimeout = 2s;
constexpr std::size_t kMaxEntryCount = 16384;

}  // namespace

HostNameCache::Entry HostNameCache::get_entry(const std::string& address) {
  const std::lock_guard guard(mutex_);
  const auto entry = entries_.find(address);
  return entry != entries_.end() ? entry->second : Entry{.expiry_time = TimePoint::min()};
}

std::string HostNameCache::find_host_name(const std::string& address) {
  Entry entry = get_entry(address);
  if (runtime_.now() < entry.expiry_time ||
      !lookup_permits_.acquire_until(runtime_.now() + kPermitTimeout)) {
    return entry.name;
  }
  const absl::Cleanup release_permit = [this] { lookup_permits_.release(); };
  if (entry = get_entry(address); runtime_.now() < entry.expiry_time) {
    return entry.name;
  }
  const Result<std::string> name =
      runtime_.run_blocking([&] { return find_confirmed_name(address); });
  entry.name = name ? absl::AsciiStrToLower(*name) : entry.name;
  entry.expiry_time = runtime_.now() + (name && !name->empty() ? kNameLifetime : kFailureLifetime);
  const std::lock_guard guard(mutex_);
  if (entries_.size() >= kMaxEntryCount) {
    entries_.clear();
  }
  return (entries_[address] = std::move(entry)).name;
}

}  // namespace tenantdb::net
