#pragma once

#include <cstddef>

#include "sql/executor/execution.h"

// MariaDB evaluates an output of SELECT ... INTO as it assigns it, unless its optimizer or a
// temporary table already has the value. These rules predict that.
namespace tenantdb::sql {

struct OutputTiming {
  bool precedes_assignments = false;  // It reads the former values of the earlier targets.
  bool obeys_strict_mode = true;
};

// DISTINCT computes all outputs before the first assignment. As MariaDB does, this removes it from
// an analyzed block if a unique key rules out duplicates.
void remove_redundant_distinct(QueryBlock& block);

// Requires: `select` has ordered targets.
OutputTiming get_output_timing(const SelectPlan& select, std::size_t column, Execution& execution);

}  // namespace tenantdb::sql
