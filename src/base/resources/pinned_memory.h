#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

// Attributes shared memory, such as a memtable, to the statements that keep it alive after its
// owner has released it.
namespace tenantdb {

// One block of such memory, from its allocation until it is freed.
class PinnableMemory {
 public:
  using Id = std::uint32_t;  // Never 0.
  using ByteCounts = absl::flat_hash_map<Id, std::size_t>;

  PinnableMemory();
  PinnableMemory(const PinnableMemory&) = delete;
  ~PinnableMemory();

  // The process's retired blocks. Thread-safe.
  static ByteCounts list_retired();

  Id get_id() const { return id_; }
  // The owner calls it, at most once, when only readers still need the block. `total_bytes`
  // includes `byte_count` until the destructor.
  void retire(std::size_t byte_count, std::atomic<std::size_t>& total_bytes) const;

 private:
  const Id id_;
  mutable std::atomic<std::size_t>* total_bytes_ = nullptr;
};

// The blocks that one reader uses. An unused identifier is 0.
struct alignas(8) PinnedIds {
  bool operator==(const PinnedIds&) const = default;

  PinnableMemory::Id first = 0;
  PinnableMemory::Id second = 0;
};

// The blocks that one request uses. Only the request's task writes it, without a read-modify-write.
class PinTable {
 public:
  // Further pins are not recorded. Most of a statement's readers use the same blocks.
  static constexpr std::size_t kCapacity = 8;

  void add_pin(PinnedIds ids);
  void remove_pin(PinnedIds ids);
  void clear_pins();
  // Callable from any thread. Requires: `index` < kCapacity.
  PinnedIds get_pin(std::size_t index) const {
    return slots_[index].load(std::memory_order_relaxed);
  }

 private:
  std::size_t find_slot(PinnedIds ids) const;

  std::size_t used_count_ = 0;  // The later slots are empty.
  std::array<std::uint32_t, kCapacity> reference_counts_{};
  std::array<std::atomic<PinnedIds>, kCapacity> slots_{};
};

// Records blocks in the calling request's PinTable, at most until that request ends.
class MemoryPin {
 public:
  MemoryPin() = default;
  explicit MemoryPin(PinnedIds ids) { set_ids(ids); }
  MemoryPin(const MemoryPin&) = delete;
  ~MemoryPin() { set_ids({}); }

  void set_ids(PinnedIds ids) {
    if (ids != ids_) {
      replace_ids(ids);
    }
  }

 private:
  void replace_ids(PinnedIds ids);

  PinnedIds ids_;
};

}  // namespace tenantdb
