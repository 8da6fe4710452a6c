#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>

#include "base/ids.h"
#include "base/sync.h"

namespace tenantdb::mysql {

// Limits the memory that one account's connections hold in this process for large commands, long
// data and prepared statements, which per-connection limits alone would let grow to tens of
// gigabytes. Thread-safe.
class BufferBudget {
 public:
  explicit BufferBudget(std::size_t max_account_bytes) : max_account_bytes_(max_account_bytes) {}

  std::size_t get_max_account_bytes() const { return max_account_bytes_; }

 private:
  friend class BufferReservation;

  bool replace_charge(AccountId account, std::size_t old_bytes, std::size_t new_bytes);

  const std::size_t max_account_bytes_;
  SpinLock lock_;
  absl::flat_hash_map<AccountId, std::size_t> charged_bytes_ TDB_GUARDED_BY(lock_);  // None is 0.
};

// One connection's share of a budget, released by the destructor.
class BufferReservation {
 public:
  // Not charged, so that ordinary traffic is never refused and touches no shared state.
  static constexpr std::size_t kFreeBytes = 64 << 10;

  BufferReservation(BufferBudget& budget, AccountId account) : budget_(budget), account_(account) {}
  BufferReservation(const BufferReservation&) = delete;
  ~BufferReservation() { try_resize(0); }

  // Shrinking always succeeds.
  bool try_resize(std::size_t byte_count);

 private:
  BufferBudget& budget_;
  const AccountId account_;
  std::size_t charged_bytes_ = 0;
};

}  // namespace tenantdb::mysql
