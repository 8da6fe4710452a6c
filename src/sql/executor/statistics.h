#pragma once

#include <cstdint>

#include "sql/catalog/catalog_cache.h"
#include "sql/executor/statement_context.h"
#include "sql/planner/join.h"

namespace tenantdb::sql {

// Estimates how many rows share a value of the index's first `part_count` parts, from a sample of
// its keys. The estimate is cached until `row_count` has doubled or halved.
double get_rows_per_key(CatalogCache& cache, const Table& table, const IndexOption& index,
                        std::size_t part_count, std::uint64_t row_count);

// Estimates the number of keys in a range. Each thread remembers its estimates of large ranges for
// a second, since they cost more than many a query.
double get_range_size(const StatementContext& statement, txn::Transaction& transaction,
                      txn::Space space, txn::KeyRange range);

// As PlanContext::estimate_selectivity(). `part` is the same in each call for its column.
double get_selectivity(CatalogCache& cache, const Table& table, const KeyPart& part,
                       std::span<const txn::KeyRange> ranges, std::uint64_t row_count);

}  // namespace tenantdb::sql
