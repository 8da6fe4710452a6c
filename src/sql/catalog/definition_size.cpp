#include "sql/catalog/definition_size.h"

#include "sql/error.h"

namespace tenantdb::sql {

std::int64_t estimate_column_bytes(const ColumnDefinition& column) {
  std::size_t byte_count = sizeof(column) + column.comment.size() +
                           column.default_expression.size() + column.generated_expression.size() +
                           column.check_expression.size() +
                           column.default_value.get().get_external_bytes().size() +
                           column.absent_value.get().get_external_bytes().size();
  if (column.type.has_members()) {
    for (const std::string& member : *column.type.members)
      byte_count += sizeof(std::string) + member.size();
  }
  return static_cast<std::int64_t>(byte_count);
}

void check_definition_bytes(std::int64_t byte_count, std::int64_t previous_bytes) {
  constexpr std::int64_t kMaxDefinitionBytes = 16 << 20;
  if (byte_count > std::max(kMaxDefinitionBytes, previous_bytes)) {
    throw_error(ErrorNumber::kDefinitionTooLarge,
                "The table's definition is too big; the limit is {} bytes", kMaxDefinitionBytes);
  }
}

std::int64_t estimate_definition_bytes(const TableDefinition& definition) {
  std::size_t byte_count = sizeof(Table) + sizeof(definition) + definition.comment.size() +
                           definition.view.query_text.size() +
                           definition.foreign_keys.size() * sizeof(ForeignKeyDefinition);
  for (const ColumnDefinition& column : definition.columns)
    byte_count += estimate_column_bytes(column);
  for (const IndexDefinition& index : definition.indexes)
    byte_count += sizeof(index) + index.comment.size();
  for (const CheckDefinition& check : definition.checks)
    byte_count += sizeof(check) + check.expression.size();
  return static_cast<std::int64_t>(byte_count);
}

}  // namespace tenantdb::sql
