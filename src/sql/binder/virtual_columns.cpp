// A VIRTUAL column is stored with its row, as the writing session computed it. One that depends on
// the time zone, the clock or the session is computed again for each reader, and so is one that
// release 0.3.0 or earlier may have computed differently.

#include <absl/cleanup/cleanup.h>

#include "sql/binder/binders.h"
#include "sql/binder/column_dependencies.h"
#include "sql/expression/call.h"
#include "sql/parser/parser.h"

namespace tenantdb::sql {
namespace {

// Evaluates a column's expression on the row as it was before an update's assignments.
class UnassignedRowNode final : public Expression {
 public:
  explicit UnassignedRowNode(const ExpressionPtr& operand)
      : Expression(ExpressionKind::kOther, operand->type(), {operand}, Volatility::kPerRow) {}

  Value evaluate(EvaluationContext& context) const override {
    PlanContext::AssignedRow& current = static_cast<PlanContext&>(context).assigned_row;
    const PlanContext::AssignedRow row = std::exchange(current, {});
    std::ranges::swap_ranges(row.old_values, row.slots);
    const absl::Cleanup restore_row = [&] {
      std::ranges::swap_ranges(row.old_values, row.slots);
      current = row;
    };
    return arguments().front()->evaluate(context);
  }
};

// Its arguments are the computed value, the stored one and, below an outer join, the row's key.
class VirtualColumnNode final : public Expression {
 public:
  VirtualColumnNode(ExpressionType type, ExpressionList arguments)
      : Expression(ExpressionKind::kVirtualColumn, std::move(type), std::move(arguments),
                   Volatility::kPerRow) {}

  Value evaluate(EvaluationContext& context) const override {
    if (arguments().size() > 2 && arguments()[2]->evaluate(context).is_null()) return {};
    // As in MariaDB, reading a row that a write has accepted neither warns nor fails.
    Diagnostics ignored_warnings;
    const ScopedValue diagnostics(context.diagnostics, &ignored_warnings);
    const ScopedValue strictness(context.are_warnings_errors, false);
    const Expression& computed = *arguments()[0];
    try {
      const Value value = computed.evaluate(context);
      return value.is_null() ? value
                             : convert_for_assignment(value, computed.type(), type(), {}, context);
    } catch (const SqlError& error) {
      if (error.number() != ErrorNumber::kValueOutOfRange) throw;
    }
    return arguments()[1]->evaluate(context);  // The writer had NO_UNSIGNED_SUBTRACTION.
  }
};

bool is_illegal_mix(const SqlError& error) {
  return error.number() >= ErrorNumber::kIllegalMixOfTwoCollations &&
         error.number() <= ErrorNumber::kIllegalMixOfCollations;
}

}  // namespace

ExpressionPtr TableExpressionBinder::bind_table_expression(const std::string& text,
                                                           const TableDefinition& definition,
                                                           const Relation& relation,
                                                           bool is_index_expression) {
  const auto bind_with_collations = [&](const Collation* connection, const Collation* literal,
                                        const Collation* cast) {
    TypingOptions options{.connection_collation = connection,
                          .sql_mode = context_.typing.sql_mode,
                          .has_time_zone_transitions = context_.typing.has_time_zone_transitions,
                          .has_legacy_rules = definition.has_legacy_expressions,
                          .is_table_expression = true};
    if (!is_index_expression)
      options.division_scale_increment = definition.division_scale_increment;
    options.sql_mode.flags &= ~SqlMode::kSyntaxFlags;
    const ScopedValue factory(factory_, ExpressionFactory(options));
    const ScopedValue stored_text(
        state_.text, {.is_stored = true, .literal_collation = literal, .cast_collation = cast});
    Scope scope{.relation = &relation, .clause = Clause::kAssignment};
    return binders_.expressions.bind(parse_expression(text, state_.arena), scope);
  };
  // Literals and function results have the table's collation, unless it lacks a literal's character
  // or conflicts with an introducer, which MySQL's dumps give each literal. An index on an
  // expression must match the queries of ordinary sessions instead.
  const Collation* const general = &get_default_collation(Charset::kUtf8mb4);
  if (!definition.has_legacy_expressions && !is_index_expression) {
    try {
      return bind_with_collations(definition.collation, definition.collation, general);
    } catch (const SqlError& error) {
      if (!is_illegal_mix(error) && error.number() != ErrorNumber::kCollationCharsetMismatch) throw;
    }
  }
  // A cast to CHAR that conflicts with a column's collation can only have meant that collation.
  const Collation* collation = general;
  for (std::set<const Collation*> failed_collations{nullptr};;) {
    try {
      return bind_with_collations(collation, general, collation);
    } catch (const SqlError& error) {
      if (!is_illegal_mix(error)) throw;
      failed_collations.insert(collation);
      for (const std::uint32_t index : list_used_columns(text, definition)) {
        if (failed_collations.contains(collation))
          collation = definition.columns[index].type.collation;
      }
      if (failed_collations.contains(collation)) throw;
    }
  }
}

void TableExpressionBinder::recompute_virtual_columns(NamedTable& table, const Source& source,
                                                      bool is_nullable) {
  for (const std::uint32_t index : list_recomputed_columns(*source.definition)) {
    const ColumnDefinition& definition = source.definition->columns[index];
    NamedColumn& column = table.columns[index];
    ExpressionList arguments = {
        std::make_shared<UnassignedRowNode>(bind_table_expression(
            definition.generated_expression, *source.definition, make_relation(table))),
        column.expression};
    // The key of a row that an outer join has added is NULL.
    if (is_nullable)
      arguments.push_back(std::make_shared<SlotNode>(source.get_row_key_slot(), ExpressionType()));
    column.expression =
        std::make_shared<VirtualColumnNode>(column.expression->type(), std::move(arguments));
  }
}

}  // namespace tenantdb::sql
