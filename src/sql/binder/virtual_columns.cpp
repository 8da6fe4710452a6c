// A VIRTUAL column is stored with its row, as the writing session computed it. One that depends on
// the time zone, the clock or the session is computed again for each reader.

#include "sql/binder/binders.h"
#include "sql/binder/column_dependencies.h"
#include "sql/expression/call.h"
#include "sql/parser/parser.h"

namespace tenantdb::sql {
namespace {

Value convert_to_column(const Arguments& arguments) {
  Diagnostics ignored_warnings;
  ConversionContext context = arguments.context;
  context.diagnostics = &ignored_warnings;
  context.are_warnings_errors = false;
  return convert_for_assignment(arguments.values.back(), arguments.get_type(arguments.size() - 1),
                                arguments.node.type(), {}, context);
}

}  // namespace

void FromBinder::recompute_virtual_columns(NamedTable& table, const Source& source,
                                           bool is_nullable) {
  for (const std::uint32_t index : list_session_dependent_columns(*source.definition)) {
    const ColumnDefinition& definition = source.definition->columns[index];
    if (!definition.is_generated() || definition.is_declared_stored ||
        definition.is_index_expression()) {
      continue;
    }
    const ScopedValue stored_text(state_.text, {.is_stored = true});
    const Relation relation = make_relation(table);
    Scope scope{.relation = &relation, .clause = Clause::kAssignment};
    const ast::Expression& syntax = parse_expression(definition.generated_expression, state_.arena);
    ExpressionList arguments = {binders_.expressions.bind(syntax, scope)};
    // The key of a row that an outer join has added is NULL, which makes the function NULL.
    if (is_nullable) {
      arguments.insert(arguments.begin(),
                       std::make_shared<SlotNode>(source.get_row_key_slot(), Type()));
    }
    NamedColumn& column = table.columns[index];
    column.expression = make_function(column.description.type, std::move(arguments),
                                      convert_to_column, {.volatility = Volatility::kPerRow});
  }
}

}  // namespace tenantdb::sql
