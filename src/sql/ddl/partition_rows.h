#pragma once

#include "sql/ddl/schema_change.h"

// The statements that delete or exchange the rows of partitions. The rows change in the
// schema change's own commit, without running triggers. Every function throws SqlError.
namespace tenantdb::sql {

// All rows if `names` is empty. Requires: `change` has locked the table's name.
void delete_partition_rows(SchemaChange& change, const Table& table,
                           ast::List<std::string_view> names);
void exchange_partition(SchemaChange& change, const Table& table,
                        const ast::PartitionChange& exchange);

}  // namespace tenantdb::sql
