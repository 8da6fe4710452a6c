#pragma once

#include <rocksdb/table.h>
#include <rocksdb/table_properties.h>

#include <memory>

#include "engine/key_range.h"

// RocksDB reads whole blocks, and a block holds at least one whole value. These keep reads of other
// keys away from the blocks of large values.
namespace tenantdb::engine {

inline constexpr std::size_t kLargeValueBytes = std::size_t{1} << 20;

// Gives each large value a block of its own.
std::shared_ptr<rocksdb::FlushBlockPolicyFactory> make_large_value_block_policy();
// Stores the first and the last key of a file that has a large value in the file's properties.
std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> make_large_value_collector();
// Returns false if those properties show that the file has no key in `range`. An iterator otherwise
// reads one block of every level 0 file, whatever its keys.
bool may_have_key_in(const rocksdb::TableProperties& properties, KeyRange range);

}  // namespace tenantdb::engine
