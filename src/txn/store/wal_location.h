#pragma once

#include <memory>
#include <string>

#include "txn/store.h"

namespace tenantdb::txn {

struct WalLocation {
  std::string directory;
  // Of a directory outside the data directory, to which a copy of the latter also points.
  std::unique_ptr<File> lock_file;
};

std::string get_default_wal_directory(const StoreOptions& options);

// Returns where the WAL is, after moving it if StoreOptions::wal_directory has changed. The move
// takes effect atomically, through the file "wal-location". Blocks.
Result<WalLocation> place_wal(FileSystem& file_system, const StoreOptions& options,
                              Runtime& runtime);

}  // namespace tenantdb::txn
