#pragma once

#include <algorithm>

#include "archive/object_store.h"

namespace tenantdb::archive {

struct ArchiveOptions {
  ObjectStoreOptions store;  // An empty URL turns the archive off.
  // It identifies the archive. A relative one stays the same when a local cluster's files move.
  std::string configured_url;
  std::string encryption_key_file;
  Duration upload_interval = 2s;
  // An account's commits get a segment once they have this size, or have been in packs this long.
  std::uint64_t segment_bytes = std::uint64_t{8} << 20;
  Duration pack_age = 6h;
  Duration check_interval = 24h;
  Duration snapshot_interval = 24h;
  Duration retention_age = 7 * 24h;  // That of the change logs.
  // A copy with more history than this trims the archived commits of that age.
  std::uint64_t local_history_bytes = std::uint64_t{64} << 20;
  Duration local_history_age = 1h;
  // A new copy gets all younger commits, in which sessions look for their outcomes after a
  // failover.
  Duration min_omitted_age = 5s;

  // An account that has stopped committing gets a segment for this many bytes.
  std::uint64_t get_min_segment_bytes() const { return segment_bytes / 8; }
  // A check also removes what has expired.
  Duration get_check_interval() const { return std::min(check_interval, retention_age / 4); }
};

}  // namespace tenantdb::archive
