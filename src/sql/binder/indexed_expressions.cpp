// Lets a condition use an index on an expression.

#include <absl/strings/str_replace.h>

#include <algorithm>

#include "sql/binder/binders.h"
#include "sql/parser/parser.h"
#include "sql/parser/printer.h"
#include "sql/stack_check.h"
#include "sql/types/ascii.h"

namespace tenantdb::sql {
namespace {

// Whether the node's value may differ between the session that wrote a row and one that reads it.
bool may_depend_on_session(const ast::Expression& node) {
  constexpr std::string_view kIndependentFunctions =
      " + * abs char_length coalesce concat concat_ws crc32 hex ifnull json_extract json_unquote"
      " json_value lcase left ltrim md5 octet_length replace reverse right rtrim sha sha2"
      " substr substring_index trim ucase ";
  using Kind = ast::ExpressionKind;
  if (const auto* call = node.try_as<ast::Call>()) {
    return kIndependentFunctions.find(fmt::format(" {} ", call->name)) == std::string_view::npos;
  }
  return node.kind != Kind::kLiteral && node.kind != Kind::kColumn && node.kind != Kind::kCast &&
         node.kind != Kind::kCollate;
}

// Temporal conversions depend on the time zone, on sql_mode and on the current date.
bool has_temporal_node(const ExpressionPtr& node) {
  check_stack();
  return node->type().is_temporal() || std::ranges::any_of(node->arguments(), has_temporal_node);
}

bool calls_json_function(const ast::Expression& node) {
  const auto* call = node.try_as<ast::Call>();
  return call != nullptr && call->name.starts_with("json_");
}

bool has_non_utf8mb4_input(const ExpressionPtr& node) {
  check_stack();
  return node->arguments().empty()
             ? node->kind() == ExpressionKind::kColumn && node->type().has_collation() &&
                   node->type().get_charset() != Charset::kUtf8mb4
             : std::ranges::any_of(node->arguments(), has_non_utf8mb4_input);
}

// Omits qualifiers, and the introducer that MySQL's dumps give each string.
std::string print_for_comparison(const ast::Expression& expression) {
  return absl::StrReplaceAll(
      print_expression(
          expression,
          {.map_column = [](const ast::Column& column) { return ascii::to_lower(column.name); }}),
      {{"(_utf8mb4'", "('"}, {",_utf8mb4'", ",'"}});
}

}  // namespace

// Replaces `bound` by the column that stores the same expression of the same row.
void ExpressionBinder::use_indexed_expression(const ast::Expression& syntax, ExpressionPtr& bound,
                                              Scope& scope) {
  if (get_slot(*bound) || scope.relation == nullptr) return;
  for (const NamedColumn* column : scope.relation->columns) {
    if (!column->is_invisible || !column->origin) continue;
    const ColumnOrigin& origin = *column->origin;
    const TableDefinition& table = *plan_.tables[origin.table].definition;
    const ColumnDefinition& definition = table.columns[origin.column];
    if (!definition.is_index_expression() || contains_node(syntax, may_depend_on_session) ||
        has_temporal_node(bound) ||
        (table.has_legacy_expressions && contains_node(syntax, calls_json_function) &&
         has_non_utf8mb4_input(bound))) {
      continue;
    }
    // In a row that an outer join has added, the column is NULL but the expression need not be.
    const bool is_own_row =
        std::ranges::all_of(
            list_slots(*bound),
            [&](Slot slot) { return slot - origin.first_slot < table.columns.size(); }) &&
        scope.block != nullptr && scope.block->join.nest.outer_joins.empty();
    const ExpressionType& type = bound->type();
    const bool is_exact = !type.is_numeric() || type.is_integer();  // Storing rounds a fraction.
    if (is_own_row && is_exact && type.collation == definition.type.collation &&
        print_for_comparison(syntax) ==
            print_for_comparison(parse_expression(definition.generated_expression, state_.arena))) {
      const ScopedValue pins_literals(state_.pins_literals, true);
      bind(syntax, scope);  // The plan now depends on the expression's literals.
      ExpressionType stored_type = binders_.names.use_column(*column, scope)->type();
      stored_type.coercibility = type.coercibility;
      bound = std::make_shared<SlotNode>(origin.first_slot + origin.column, stored_type);
      return;
    }
  }
}

}  // namespace tenantdb::sql
