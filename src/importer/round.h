#pragma once

#include "importer/context.h"
#include "importer/destination/import_record.h"
#include "importer/options.h"
#include "importer/source/fence.h"

namespace tenantdb::importer {

struct CopyTotals {
  std::uint64_t copied_bytes = 0;
  std::uint64_t copied_table_count = 0;
  std::uint64_t compared_row_count = 0;
};

// Reads the source's definitions, copies the tables that the destination lacks, compares, catches
// up, and switches unless `options` forbids it. Returns false if a change at the source calls for
// another round. After a switch, `lock` is sealing the source.
Result<bool> run_round(const ImportOptions& options, ImportContext& context, ImportTarget& target,
                       Connection& control, TableLock& lock, CopyTotals& totals);

}  // namespace tenantdb::importer
