#pragma once

#include "importer/binlog_applier.h"

namespace tenantdb::importer {

// Compares the copied tables that are not yet marked as compared, while the source takes writes. It
// hashes each range at the source, advances `applier` to that range's position, and hashes the
// destination's rows. A table that differs is removed from the state. Returns the equal rows'
// count.
Result<std::uint64_t> compare_tables(ImportContext& context, const Schema& schema,
                                     BinlogApplier& applier);

}  // namespace tenantdb::importer
