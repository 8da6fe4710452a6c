#pragma once

#include <span>
#include <vector>

#include "sql/catalog/definitions.h"
#include "sql/parser/ast.h"

// The functions of PARTITION BY, and the values with which they are compared. Each throws SqlError.
namespace tenantdb::sql {

class SessionContext;

PartitionFunction make_partition_function(SessionContext& context,
                                          const ast::PartitionFunction& syntax);
// Checks that the function depends on the row alone, and on columns that every unique key has.
// Returns the type of its expression, or those of its columns.
std::vector<Type> validate_partition_function(SessionContext& context,
                                              const PartitionFunction& function,
                                              const TableDefinition& definition);
// A null value is MAXVALUE. With `is_stored`, the values were parsed from PartitionTuple::literals.
PartitionTuple evaluate_partition_tuple(SessionContext& context, const PartitionFunction& function,
                                        std::span<const Type> input_types,
                                        ast::ExpressionList values, bool is_stored);

}  // namespace tenantdb::sql
