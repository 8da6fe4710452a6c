#pragma once

#include <string_view>

#include "base/file_system.h"

namespace tenantdb::engine {

// Returns kCorruption if the footer or the properties block of an SST file is damaged. RocksDB
// parses both before it checks any checksum, so one damaged byte there could abort the process and
// with it every account. `path` is for the message. Blocks.
Result<void> check_sst_tail(File& file, std::string_view path);

}  // namespace tenantdb::engine
