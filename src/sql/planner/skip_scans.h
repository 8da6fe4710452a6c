#pragma once

#include "sql/planner/query.h"

// Scans that seek past the index entries which cannot change a block's result.
namespace tenantdb::sql {

// Sets IndexOption::skip_scan for the indexes that allow one. Requires: the join is analyzed.
void add_skip_scans(QueryBlock& block);

}  // namespace tenantdb::sql
