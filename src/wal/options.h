#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include "base/ids.h"
#include "base/time.h"

namespace tenantdb::wal {

struct WalOptions {
  std::string directory;  // Must exist.
  // These two are fixed for the life of the directory. `segment_bytes` is a multiple of
  // kBlockBytes.
  std::uint64_t segment_bytes = 0;
  std::uint64_t checksum_seed = 0;
  // Higher than that of every earlier open, and durable before this one.
  std::uint64_t incarnation = 0;
  // Released segments are kept for reuse up to this size.
  std::uint64_t max_spare_bytes = 0;
  // Whether an entry counts as durable only after a sync of the EndMark too.
  bool syncs_end_mark = false;
  // If set and true, the next segment is recycled instead of created, unless the writer needs it
  // first. It must not suspend.
  std::function<bool()> is_disk_short;
  // If set, gets the duration of each group's write and sync, on the writer's thread.
  std::function<void(Duration)> on_sync;
  // If set, gets the end of each durable group before any listener does, on the writer's thread.
  std::function<void(Lsn)> on_durable;
};

}  // namespace tenantdb::wal
