#pragma once

#include <string_view>

namespace tenantdb::engine {

// Returns `manifest` up to its first record in which a disk sector was never written. A power loss
// during an append leaves such a record, which RocksDB would report as damage. Other damage stays.
std::string_view remove_torn_tail(std::string_view manifest);

}  // namespace tenantdb::engine
