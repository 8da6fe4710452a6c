#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "base/file_system.h"
#include "base/sync.h"

namespace tenantdb::engine {

inline constexpr std::string_view kManifestPrefix = "MANIFEST-";
inline constexpr std::string_view kCurrentFileName = "CURRENT";

// RocksDB's log of the changes to its list of SST files. The file CURRENT holds its name.
struct Manifest {
  std::string get_current_file_contents() const { return name + "\n"; }

  std::string name;
  std::string records;
};

// An engine's MANIFEST: the records that load_files() found, and those synced since. RocksDB takes
// some damage for the end of the log, and then deletes the SST files of the later records. So it
// reads this copy instead of the files, which may have changed since the load. Thread-safe.
class ManifestCache {
 public:
  // The first invalid record ends the log, as after a power loss during an append. The remaining
  // records give an earlier state, which only the caller can recognize as outdated. Blocks.
  Result<void> load_files(FileSystem& file_system, const std::string& directory);
  // Fails unless the files hold the cached records. Blocks.
  Result<void> compare_files(FileSystem& file_system, const std::string& directory) const;
  // nullopt if there is no database yet.
  std::optional<Manifest> get_manifest() const;

  void begin_manifest(std::string_view name);
  void add_synced_records(std::string_view name, std::string_view records);
  // Call it when CURRENT names the MANIFEST that was begun last.
  void switch_manifest();

 private:
  mutable ThreadMutex mutex_;
  std::optional<Manifest> current_ TDB_GUARDED_BY(mutex_);
  Manifest next_ TDB_GUARDED_BY(mutex_);
};

}  // namespace tenantdb::engine
