#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "sql/catalog/definitions.h"

// Finds what a table's checks and generated columns depend on. An empty text is no expression.
namespace tenantdb::sql {

// Replaces a check that must not apply. An empty one would restore the check of a JSON column.
inline constexpr std::string_view kSatisfiedCheck = "1";

// Returns the indexes of the columns of `definition` that the expression `text` names.
std::set<std::uint32_t> list_used_columns(const std::string& text,
                                          const TableDefinition& definition);

// Adds to `columns` the generated columns that depend on them, directly or not.
void add_dependent_columns(const TableDefinition& definition, std::set<std::uint32_t>& columns);

// Returns `definition` without the expressions that a correct stored row need not satisfy: those
// that depend on the writer's time zone, and the implicit checks of JSON columns.
TableDefinition keep_verifiable_expressions(TableDefinition definition);

}  // namespace tenantdb::sql
