#include "sql/catalog/definition_size.h"

namespace tenantdb::sql {

std::int64_t estimate_definition_bytes(const TableDefinition& definition) {
  std::size_t byte_count = sizeof(Table) + sizeof(definition) + definition.comment.size() +
                           definition.view.query_text.size() +
                           definition.foreign_keys.size() * sizeof(ForeignKeyDefinition);
  for (const ColumnDefinition& column : definition.columns) {
    byte_count += sizeof(column) + column.comment.size() + column.default_expression.size() +
                  column.generated_expression.size() + column.check_expression.size() +
                  column.default_value.get().get_external_bytes().size() +
                  column.absent_value.get().get_external_bytes().size();
    if (!column.type.has_members()) continue;
    for (const std::string& member : *column.type.members)
      byte_count += sizeof(std::string) + member.size();
  }
  for (const IndexDefinition& index : definition.indexes)
    byte_count += sizeof(index) + index.comment.size();
  for (const CheckDefinition& check : definition.checks)
    byte_count += sizeof(check) + check.expression.size();
  return static_cast<std::int64_t>(byte_count);
}

}  // namespace tenantdb::sql
