#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "engine/hashed_key.h"

namespace tenantdb::engine {

// Caches the results of point reads from SST files, for all engines. Set-associative, with one
// cache line and one lock per set, and CLOCK eviction. Thread-safe.
//
// An entry is valid for the flushed states of its owner from its sequence on. The owner keeps that
// true by calling update() for every key that it flushes, or by taking a new identifier.
class RowCache {
 public:
  enum class OwnerId : std::uint64_t {};

  explicit RowCache(std::size_t capacity_bytes);
  ~RowCache();

  OwnerId allocate_owner_id() { return OwnerId{++last_owner_id_}; }

  // Copies the value as of `flushed_sequence` into `value` if it is cached.
  bool find(OwnerId owner, HashedKey key, Sequence flushed_sequence, std::string& value);
  // Does nothing unless `is_current` returns true; it runs mutually exclusive with update().
  void insert(OwnerId owner, HashedKey key, Sequence flushed_sequence, std::string_view value,
              absl::FunctionRef<bool()> is_current);
  // Replaces or removes the key's entry, if it has one.
  void update(OwnerId owner, HashedKey key, Sequence flushed_sequence,
              std::optional<std::string_view> value);

  std::size_t get_used_bytes() const { return used_bytes_.load(std::memory_order_relaxed); }

 private:
  struct Entry;
  struct Set;

  Set& get_set(OwnerId owner, HashedKey key);
  // Requires: the set's lock. A null `entry` empties the way.
  void replace_entry(Set& set, int way, Entry* entry);
  void evict_excess();

  const std::size_t capacity_bytes_;
  void* memory_;
  std::span<Set> sets_;
  std::atomic<std::uint64_t> last_owner_id_ = 0;
  alignas(64) std::atomic<std::size_t> used_bytes_ = 0;
  std::atomic<std::size_t> clock_hand_ = 0;
};

}  // namespace tenantdb::engine
