#include "base/resources/pinned_memory.h"

#include <algorithm>
#include <mutex>

#include "base/resources/allocation_sampler.h"
#include "base/resources/session_meter.h"
#include "base/sync.h"

namespace tenantdb {
namespace {

struct RetiredBlocks {
  ThreadMutex mutex;
  PinnableMemory::ByteCounts byte_counts TDB_GUARDED_BY(mutex);
};

RetiredBlocks& get_retired_blocks() {
  static auto* const blocks = new RetiredBlocks;  // Threads may outlive static destructors.
  return *blocks;
}

PinnableMemory::Id allocate_id() {
  static constinit std::atomic<std::uint64_t> block_count = 0;
  return block_count++ % UINT32_MAX + 1;
}

}  // namespace

PinnableMemory::PinnableMemory() : id_(allocate_id()) {}

PinnableMemory::~PinnableMemory() {
  if (total_bytes_ != nullptr) {
    RetiredBlocks& blocks = get_retired_blocks();
    const std::lock_guard guard(blocks.mutex);
    *total_bytes_ -= blocks.byte_counts[id_];
    blocks.byte_counts.erase(id_);
  }
}

PinnableMemory::ByteCounts PinnableMemory::list_retired() {
  RetiredBlocks& blocks = get_retired_blocks();
  const std::lock_guard guard(blocks.mutex);
  return blocks.byte_counts;
}

void PinnableMemory::retire(std::size_t byte_count, std::atomic<std::size_t>& total_bytes) const {
  const UnchargedScope uncharged;
  total_bytes_ = &total_bytes;
  total_bytes += byte_count;
  RetiredBlocks& blocks = get_retired_blocks();
  const std::lock_guard guard(blocks.mutex);
  blocks.byte_counts[id_] += byte_count;
}

// Returns `used_count_` if no slot has `ids`.
std::size_t PinTable::find_slot(PinnedIds ids) const {
  std::size_t index = 0;
  while (index < used_count_ && get_pin(index) != ids) {
    ++index;
  }
  return index;
}

void PinTable::add_pin(PinnedIds ids) {
  std::size_t index = find_slot(ids);
  if (index == used_count_) {
    index = find_slot({});
  }
  if (index < kCapacity) {
    used_count_ = std::max(used_count_, index + 1);
    ++reference_counts_[index];
    slots_[index].store(ids, std::memory_order_relaxed);
  }
}

void PinTable::remove_pin(PinnedIds ids) {
  if (const std::size_t index = find_slot(ids);
      index < used_count_ && --reference_counts_[index] == 0) {
    slots_[index].store({}, std::memory_order_relaxed);
  }
}

void PinTable::clear_pins() {
  for (; used_count_ > 0; --used_count_) {
    reference_counts_[used_count_ - 1] = 0;
    slots_[used_count_ - 1].store({}, std::memory_order_relaxed);
  }
}

void MemoryPin::replace_ids(PinnedIds ids) {
  if (SessionMeter* const meter = SessionMeter::get_current()) {
    if (ids_ != PinnedIds{}) {
      meter->get_pins().remove_pin(ids_);
    }
    if (ids != PinnedIds{}) {
      meter->get_pins().add_pin(ids);
    }
  }
  ids_ = ids;
}

}  // namespace tenantdb
