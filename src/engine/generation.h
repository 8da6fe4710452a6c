#pragma once

#include <atomic>
#include <memory>

#include "base/ids.h"
#include "engine/memtable.h"
#include "engine/read_recorder.h"
#include "engine/rocksdb/disk_snapshot.h"
#include "engine/row_cache.h"
#include "engine/shared_resources.h"

namespace tenantdb::engine {

// The layers that make up an engine's contents, newest first. The start and the end of a flush
// each replace the generation; snapshots keep the one that they were taken from.
struct Generation {
  struct Layers {
    std::size_t get_memtable_bytes() const {
      return active->get_allocated_bytes() + (frozen ? frozen->get_allocated_bytes() : 0);
    }
    PinnedIds get_memtable_ids() const {
      return {active->get_pinnable_memory().get_id(),
              frozen ? frozen->get_pinnable_memory().get_id() : 0};
    }

    std::shared_ptr<Memtable> active;
    std::shared_ptr<const Memtable> frozen;    // Null unless a flush is running.
    Sequence frozen_sequence{};                // Later commits in `frozen` are also in `active`.
    std::shared_ptr<const DiskSnapshot> disk;  // Null before the first flush.
    Sequence disk_sequence{};
    RowCache::Owner cache_owner;
    std::shared_ptr<ReadRecorder> read_recorder;
  };

  Generation(SharedResources& resources, Layers layers)
      : resources(resources),
        layers(std::move(layers)),
        memtable_ids(this->layers.get_memtable_ids()) {}
  ~Generation();

  // Apart from the shared_ptr's reference count, which every snapshot changes.
  alignas(64) SharedResources& resources;
  Layers layers;  // Only the destructor changes it.
  const PinnedIds memtable_ids;
  // Only readers of the current generation may fill the row cache.
  mutable std::atomic<bool> is_current = true;
};

}  // namespace tenantdb::engine
