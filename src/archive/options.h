#pragma once

#include "archive/object_store.h"

namespace tenantdb::archive {

struct ArchiveOptions {
  ObjectStoreOptions store;  // An empty URL turns the archive off.
  std::string encryption_key_file;
  Duration upload_interval = 2s;
  // An account's commits get a segment once they have this size, or have been in packs this long.
  std::uint64_t segment_bytes = std::uint64_t{8} << 20;
  Duration pack_age = 6h;
  Duration check_interval = 24h;
  Duration snapshot_interval = 24h;
};

}  // namespace tenantdb::archive
