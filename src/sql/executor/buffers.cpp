#include "sql/executor/buffers.h"

#include "sql/types/encoding.h"

namespace tenantdb::sql {

bool append_keys(std::string& key, const ExpressionList& expressions, Execution& execution) {
  bool has_null = false;
  for (const ExpressionPtr& expression : expressions) {
    const Value value = expression->evaluate(execution);
    has_null |= value.is_null();
    append_key(key, value, expression->type());
  }
  return !has_null;
}

void append_sort_keys(std::string& key, std::span<const SortKey> keys, Execution& execution) {
  for (const SortKey& sort_key : keys) {
    const Expression& expression = *sort_key.expression;
    append_key_part(key, expression.evaluate(execution), expression.type(),
                    {.is_descending = sort_key.is_descending});
  }
}

void append_row_key(std::string& key, std::span<const Value> row,
                    std::span<const ResultColumn> columns) {
  for (std::size_t column = 0; column < columns.size(); ++column) {
    append_key(key, row[column], columns[column].type);
  }
}

}  // namespace tenantdb::sql
