#pragma once

#include "importer/context.h"
#include "importer/source/fence.h"

// The binlog lacks a write with sql_log_bin=0, so only the tables themselves can show one.
namespace tenantdb::importer {

// Stores the source's times in the copies of `tables`. Requires: their comparison follows.
Result<void> record_table_times(ImportContext& context, std::span<const Table* const> tables);

// Compares a bounded amount of small tables again, and checks the times of the others. Returns
// false if another round is needed. Requires: `lock` is held, and the binlog is applied to its end.
Result<bool> check_for_unlogged_writes(ImportContext& context, const Schema& schema,
                                       TableLock& lock);

}  // namespace tenantdb::importer
