#pragma once

#include <cstdint>
#include <span>

#include "importer/context.h"

namespace tenantdb::importer {

// Fills `tables`, which must be empty and consist of whole groups, and adds each group to the state
// once it is complete. `schema_position` precedes the reading of their definitions. Returns the
// bytes sent.
Result<std::uint64_t> copy_tables(ImportContext& context, std::span<const Table* const> tables,
                                  const BinlogPosition& schema_position);

}  // namespace tenantdb::importer
