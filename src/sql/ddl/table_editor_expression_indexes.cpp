// MySQL's indexes on expressions. Each such key part is an invisible generated column.

#include <algorithm>

#include "sql/ddl/columns.h"
#include "sql/ddl/stored_expressions.h"
#include "sql/ddl/table_editor.h"
#include "sql/session/session_context.h"

namespace tenantdb::sql {
namespace {

// Keeps the keys on their columns after the column at index `erased` has been removed.
void shift_key_columns(TableDefinition& definition, std::uint32_t erased) {
  for (IndexDefinition& index : definition.indexes) {
    for (KeyPart& part : index.parts) part.column_index -= part.column_index > erased ? 1 : 0;
  }
  for (ForeignKeyDefinition& foreign_key : definition.foreign_keys) {
    for (std::uint32_t& column : foreign_key.column_indexes) column -= column > erased ? 1 : 0;
  }
}

Type make_key_type(SessionContext& context, const std::string& name, ExpressionType type) {
  if (type.is_large_object()) {
    throw_error(ErrorNumber::kExpressionIndexOnLargeObject,
                "Cannot create an index on an expression that returns a BLOB or TEXT; use CAST");
  }
  // The display width of a computed integer does not bound its value.
  if (type.is_integer()) type = make_integer_type(TypeId::kBigInt, type.is_unsigned);
  return make_column(context, {.name = name, .type = type.with_nullable(true)}).type;
}

}  // namespace

// update_index_expressions() sets the type.
std::uint32_t TableEditor::add_index_expression(const ast::Expression& expression, IndexKind kind) {
  if (kind == IndexKind::kPrimary) {
    throw_error(ErrorNumber::kExpressionInPrimaryKey, "The primary key cannot have an expression");
  }
  if (kind == IndexKind::kFulltext) {
    throw_error(ErrorNumber::kExpressionInFulltextIndex,
                "A FULLTEXT index cannot have an expression");
  }
  if (expression.kind == ast::ExpressionKind::kColumn) {
    throw_error(ErrorNumber::kExpressionIndexOnColumn,
                "The key part ({}) is a column; omit the parentheses", expression.text);
  }
  ColumnDefinition column{.generated_expression = print_generated_expression(context_, expression),
                          .is_invisible = true};
  for (int number = 1; column.name.empty() || definition_.find_column(column.name); ++number) {
    column.name = fmt::format("{}{}", kIndexExpressionPrefix, number);
  }
  for (const std::uint32_t used : list_used_columns(column.generated_expression, definition_)) {
    if (definition_.columns[used].is_auto_increment) {
      throw_error(ErrorNumber::kExpressionIndexOnAutoIncrement,
                  "An indexed expression cannot use the AUTO_INCREMENT column '{}'",
                  definition_.columns[used].name);
    }
  }
  definition_.columns.push_back(std::move(column));
  draft_.source_columns.emplace_back();
  return static_cast<std::uint32_t>(definition_.columns.size() - 1);
}

// Drops the columns whose index is gone, and gives the others the type of their expression, which
// follows the columns that it uses.
void TableEditor::update_index_expressions() {
  for (auto index = static_cast<std::uint32_t>(definition_.columns.size()); index-- > 0;) {
    if (definition_.columns[index].is_index_expression() && !definition_.is_indexed(index)) {
      erase_column(index);
      shift_key_columns(definition_, index);
    }
  }
  if (std::ranges::none_of(definition_.columns, &ColumnDefinition::is_index_expression)) return;
  const std::vector<ExpressionType> types =
      context_.get_executor().validate_expressions(definition_, context_.make_statement_context());
  for (std::size_t index = 0; index < types.size(); ++index) {
    ColumnDefinition& column = definition_.columns[index];
    if (!column.is_index_expression()) continue;
    column.type = make_key_type(context_, column.name, types[index]);
    draft_.has_new_expressions |= !draft_.source_columns[index];
  }
  validate_columns();
}

}  // namespace tenantdb::sql
