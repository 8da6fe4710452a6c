#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/resources/account_usage.h"
#include "base/time.h"

namespace tenantdb {

class SessionMeter;

// Evicts the largest sessions of the largest accounts: a victim's request fails, or the session is
// closed if that would not free its memory. Not thread-safe.
class SessionEvictor {
 public:
  using AccountSessions = absl::flat_hash_set<SessionMeter*>;

  struct Eviction {
    std::shared_ptr<AccountUsage> account;
    std::int64_t session_bytes;
    bool fails_request;
  };

  // Closes the victims that do not end their requests, and forgets those that have. Returns the
  // memory that the others still have to free.
  std::int64_t update_victims(TimePoint now);
  // Evicts sessions that hold `excess_bytes`, as far as there are any. An account of at most
  // `small_account_bytes` loses a session only if no other eviction is pending, or if the session
  // is blocked on its client.
  std::vector<Eviction> evict_sessions(std::span<const AccountSessions* const> accounts,
                                       std::int64_t excess_bytes, std::int64_t small_account_bytes,
                                       TimePoint now);
  bool has_victims() const { return !victims_.empty(); }
  void remove_session(SessionMeter& session);

 private:
  struct Victim {
    std::int64_t byte_count;
    TimePoint deadline;
  };

  Eviction evict_session(SessionMeter& session, std::int64_t byte_count, TimePoint now);

  absl::flat_hash_map<SessionMeter*, Victim> victims_;
};

}  // namespace tenantdb
