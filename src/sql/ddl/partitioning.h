#pragma once

#include "sql/catalog/definitions.h"
#include "sql/parser/ast.h"

// Builds and checks the partitioning of a table's definition. Every function throws SqlError.
namespace tenantdb::sql {

class SessionContext;

// Applies `change`, which may be null, and checks the result against the columns and keys, which
// must be final. Returns whether some existing row may be left without a partition, other than
// those of dropped partitions.
bool update_partitioning(SessionContext& context, TableDefinition& definition,
                         const ast::PartitionChange* change);

// Throws error 1505 otherwise.
void require_partitioned(const TableDefinition& definition);

}  // namespace tenantdb::sql
