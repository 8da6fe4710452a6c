#pragma once

#include "sql/binder/bind_state.h"

namespace tenantdb::sql {

// The columns of KEY, RANGE COLUMNS or LIST COLUMNS; empty for a function with an expression.
std::vector<std::uint32_t> list_partition_columns(const PartitionFunction& function,
                                                  const TableDefinition& definition);

// Whether each row has the partition that MariaDB gives it. KEY reproduces its hash of integers and
// dates only.
bool has_known_partition_hash(const TableDefinition& definition);

// Returns the number of the leaf to which a row belongs, or NULL. `columns` are those of the row,
// and `bind_text` binds an expression on them.
ExpressionPtr make_partition_leaf(const TableDefinitionPtr& definition,
                                  std::span<const NamedColumn> columns,
                                  absl::FunctionRef<ExpressionPtr(const std::string&)> bind_text);

// Resolves the names of a PARTITION clause to TableReference::selected_leaves.
std::vector<bool> select_partitions(const TableDefinition& definition,
                                    ast::List<std::string_view> names);
// Whether `leaf` is among `selected_leaves`.
ExpressionPtr make_partition_filter(ExpressionPtr leaf, std::vector<bool> selected_leaves);

}  // namespace tenantdb::sql
