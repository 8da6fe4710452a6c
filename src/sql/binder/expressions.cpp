#include <algorithm>
#include <array>

#include "sql/binder/binders.h"
#include "sql/binder/column_dependencies.h"
#include "sql/executor/open_tables.h"
#include "sql/executor/program_host.h"

namespace tenantdb::sql {
namespace {

// The operators that the parser and the expression factory name differently.
constexpr std::array<std::pair<std::string_view, std::string_view>, 3> kRenamedOperators = {
    {{"negate", "-"}, {"istrue", "is true"}, {"isfalse", "is false"}}};

bool is_comparison(std::string_view name) {
  return name == "=" || name == "<=>" || name == "<>" || name == "<" || name == "<=" ||
         name == ">" || name == ">=";
}

bool is_row(const ast::Expression* expression) {
  return expression->kind == ast::ExpressionKind::kRow;
}

const ast::Query* find_scalar_query(const ast::Expression& expression) {
  const auto* subquery = expression.try_as<ast::Subquery>();
  return subquery != nullptr && subquery->type == ast::Subquery::Type::kScalar ? subquery->query
                                                                               : nullptr;
}

// Whether only the executor can evaluate `node`.
bool requires_execution(const ast::Expression& node) {
  using Kind = ast::ExpressionKind;
  if (const ast::Expression* item = find_tableless_item(node))
    return contains_node(*item, requires_execution);
  if (const auto* variable = node.try_as<ast::UserVariable>())
    return variable->assigned_value != nullptr;
  if (const auto* call = node.try_as<ast::Call>())
    return may_be_stored_call(*call) || !is_deterministic(*call) || call->window != nullptr ||
           is_aggregate_name(call->name);
  return node.kind != Kind::kLiteral && node.kind != Kind::kParameter && node.kind != Kind::kCast &&
         node.kind != Kind::kCollate && node.kind != Kind::kRow;
}

bool overflows_negation(const ExpressionPtr& operand, const StatementContext& statement) {
  Arena arena;
  Diagnostics ignored_warnings;
  EvaluationContext context{{&arena, &ignored_warnings, statement.time_zone,
                             statement.typing.sql_mode, false, statement.start_time}};
  context.session = &statement.session;
  context.statement_arena = &arena;
  try {
    const Value value = operand->evaluate(context);
    return !value.is_null() &&
           (value.as_wide_integer() > INT64_MAX || value.as_wide_integer() == INT64_MIN);
  } catch (const SqlError&) {
    return false;  // The execution reports the error, unless it skips the operand.
  }
}

bool is_json_cast(const ast::Expression* expression) {
  const auto* cast = expression->try_as<ast::Cast>();
  return cast != nullptr && cast->type.name == ast::TypeName::kJson;
}

std::string_view mirror_comparison(std::string_view name) {
  return name == "<" ? ">" : name == "<=" ? ">=" : name == ">" ? "<" : name == ">=" ? "<=" : name;
}

IntervalUnit get_interval_unit(const ast::Expression& argument) {
  const auto* keyword = argument.try_as<ast::Literal>();
  const auto unit = keyword != nullptr && keyword->type == ast::LiteralType::kKeyword
                        ? parse_interval_unit(keyword->value)
                        : std::nullopt;
  if (!unit) throw_error(ErrorNumber::kSyntaxError, "Expected an interval unit");
  return *unit;
}

// A comparison of rows is expanded into comparisons that share operands. This node evaluates the
// volatile ones once, into slots that only `comparison` reads.
class RowComparisonNode final : public Expression {
 public:
  RowComparisonNode(ExpressionList operands, std::vector<ComputedSlot> computed,
                    ExpressionPtr comparison)
      : Expression(ExpressionKind::kOther, comparison->type(), std::move(operands),
                   Volatility::kPerCall, comparison->get_depth()),
        computed_(std::move(computed)),
        comparison_(std::move(comparison)) {}

  Value evaluate(EvaluationContext& context) const override {
    for (const ComputedSlot& entry : computed_)
      context.slots[entry.slot] = entry.expression->evaluate(context);
    return comparison_->evaluate(context);
  }

 private:
  std::vector<ComputedSlot> computed_;
  ExpressionPtr comparison_;
};

[[noreturn]] void throw_operand_count_error(std::size_t expected_count) {
  throw_error(ErrorNumber::kOperandColumnCount, "Operand should contain {} column(s)",
              expected_count);
}

}  // namespace

const ast::Expression* find_tableless_item(const ast::Expression& expression) {
  const ast::Query* query = find_scalar_query(expression);
  const auto* select = query != nullptr ? query->try_as<ast::Select>() : nullptr;
  return select != nullptr && select->from == nullptr ? select->items.front().expression : nullptr;
}

ExpressionPtr ExpressionBinder::bind(const ast::Expression& expression, Scope& scope) {
  const auto depth = state_.descend(1);
  state_.max_depth = std::max(state_.max_depth, state_.depth);
  if (scope.is_after_grouping()) {
    for (const GroupKey& key : scope.group_keys) {
      if (key.rollup_value && key.column == nullptr && is_same_syntax(*key.syntax, expression)) {
        ResolvedNames* names = state_.get_resolved_names();
        if (names != nullptr && key.syntax != &expression)
          names->repeated_expressions[&expression] = key.syntax;
        return key.rollup_value;
      }
    }
  }
  switch (expression.kind) {
    case ast::ExpressionKind::kLiteral:
      return binders_.constants.bind_literal(expression.as<ast::Literal>());
    case ast::ExpressionKind::kParameter:
      return binders_.constants.bind_parameter(expression.as<ast::Parameter>().index);
    case ast::ExpressionKind::kColumn:
      return binders_.names.bind_column(expression.as<ast::Column>(), scope);
    case ast::ExpressionKind::kDefault:
      return binders_.writes.bind_default(expression.as<ast::Default>(), scope);
    case ast::ExpressionKind::kUserVariable:
      return binders_.constants.bind_user_variable(expression.as<ast::UserVariable>(), scope);
    case ast::ExpressionKind::kSystemVariable:
      return binders_.constants.bind_system_variable(expression.as<ast::SystemVariable>());
    case ast::ExpressionKind::kProgramVariable: {
      const std::uint32_t index = expression.as<ast::ProgramVariable>().index;
      const ProgramVariables& variables = context_.program_variables;
      plan_.program_variables.push_back(index);
      return std::make_shared<ProgramVariableNode>(index, variables.types[index], variables.values,
                                                   plan_);
    }
    case ast::ExpressionKind::kCall:
      return bind_call(expression.as<ast::Call>(), scope);
    case ast::ExpressionKind::kCast: {
      const auto& cast = expression.as<ast::Cast>();
      return factory_.make_cast(bind(*cast.operand, scope),
                                binders_.constants.make_cast_type(cast.type));
    }
    case ast::ExpressionKind::kCollate: {
      const auto& collate = expression.as<ast::Collate>();
      ExpressionPtr operand = bind(*collate.operand, scope);
      const bool is_null_parameter = collate.operand->kind == ast::ExpressionKind::kParameter &&
                                     operand->type().id == TypeId::kNull;
      const std::string name = qualify_collation_name(
          collate.collation, is_null_parameter ? context_.typing.connection_collation->charset
                                               : operand->type().get_charset());
      if (is_null_parameter) {
        operand = factory_.make_literal(
            Value(), make_string_type(TypeId::kVarchar, get_collation(name)).with_nullable(true));
      }
      return factory_.make_collate(std::move(operand), get_collation(name));
    }
    case ast::ExpressionKind::kSubquery:
      if (state_.inlines_constants) return bind(*find_tableless_item(expression), scope);
      return binders_.subqueries.bind_subquery(expression.as<ast::Subquery>(), scope, false);
    case ast::ExpressionKind::kMatch:
      return bind_match(expression.as<ast::Match>(), scope);
    case ast::ExpressionKind::kRow:
    case ast::ExpressionKind::kStar:
      break;
  }
  throw_operand_count_error(1);
}

ExpressionPtr ExpressionBinder::bind_condition(const ast::Expression& expression, Scope& scope) {
  if (const auto* subquery = expression.try_as<ast::Subquery>()) {
    return binders_.subqueries.bind_subquery(*subquery, scope, true);
  }
  const auto* call = expression.try_as<ast::Call>();
  if (call != nullptr && call->name == "isnull" && call->arguments.size() == 1) {
    return bind_null_test(*call->arguments[0], scope, false);
  }
  if (call == nullptr || (call->name != "and" && call->name != "or"))
    return bind(expression, scope);
  const auto depth = state_.descend(1);
  ExpressionList operands;
  for (const ast::Expression* operand : call->arguments) {
    operands.push_back(bind_condition(*operand, scope));
  }
  return factory_.make_call(call->name, std::move(operands));
}

ExpressionPtr ExpressionBinder::bind_clause(const ast::Expression& expression, Scope& scope,
                                            Clause clause) {
  const ScopedValue scoped_clause(scope.clause, clause);
  return bind_condition(expression, scope);
}

ExpressionList ExpressionBinder::bind_list(ast::ExpressionList expressions, Scope& scope) {
  ExpressionList bound;
  bound.reserve(expressions.size());
  for (const ast::Expression* expression : expressions) bound.push_back(bind(*expression, scope));
  return bound;
}

ExpressionList ExpressionBinder::bind_row(const ast::Expression& expression, Scope& scope) {
  const auto* row = expression.try_as<ast::Row>();
  if (row == nullptr) return {bind(expression, scope)};
  if (std::ranges::any_of(row->elements, is_row)) throw_not_supported("nested row constructors");
  return bind_list(row->elements, scope);
}

ExpressionPtr ExpressionBinder::bind_call(const ast::Call& call, Scope& scope) {
  if (may_be_stored_call(call) && (is_stored_call(call) || is_builtin_hidden(call)))
    return bind_stored_call(call, scope);
  if (call.window != nullptr) return binders_.aggregates.bind_window_call(call, scope);
  if (is_aggregate_name(call.name)) return binders_.aggregates.bind_aggregate(call, scope);
  if (ExpressionPtr special = bind_special_call(call, scope)) return special;
  const auto renamed = std::ranges::find(kRenamedOperators, call.name,
                                         &std::pair<std::string_view, std::string_view>::first);
  plan_.changes_named_locks |=
      call.name == "get_lock" || call.name == "release_lock" || call.name == "release_all_locks";
  ExpressionList arguments = bind_list(call.arguments, scope);
  const bool compares = is_comparison(call.name) || call.name == "in" || call.name == "between";
  if (compares && std::ranges::any_of(call.arguments, is_json_cast)) {
    // Only MySQL has this cast, and it compares JSON by value instead of as text.
    for (ExpressionPtr& argument : arguments)
      argument = factory_.make_call("json comparison key", {argument});
  } else if (scope.clause == Clause::kWhere && !arguments.empty() &&
             (compares || call.name == "like")) {
    use_indexed_expression(*call.arguments.front(), arguments.front(), scope);
  } else if (call.name == "negate" && needs_decimal_negation(*call.arguments[0], arguments[0])) {
    constexpr int kUnsignedDigitCount = 20;
    arguments[0] = factory_.make_cast(arguments[0], make_decimal_type(kUnsignedDigitCount, 0));
  }
  return factory_.make_call(renamed == kRenamedOperators.end() ? call.name : renamed->second,
                            std::move(arguments));
}

// As in MariaDB, the value of a computed constant selects the type of its negation.
bool ExpressionBinder::needs_decimal_negation(const ast::Expression& syntax,
                                              const ExpressionPtr& operand) {
  if (operand->type().id != TypeId::kBigInt || syntax.kind == ast::ExpressionKind::kLiteral ||
      syntax.kind == ast::ExpressionKind::kParameter || contains_node(syntax, requires_execution))
    return false;
  if (state_.inlines_constants) return overflows_negation(operand, context_);
  const ScopedValue inlines_constants(state_.inlines_constants, true);
  const ScopedValue pins_literals(state_.pins_literals, true);
  Scope scope{.clause = Clause::kAssignment};
  return overflows_negation(bind(syntax, scope), context_);
}

// Stored text keeps its meaning: a view quotes the names of stored functions, and a table's
// expression has none.
bool ExpressionBinder::is_builtin_hidden(const ast::Call& call) {
  if (state_.text.is_stored && !(state_.text.view_scope.is_in_view && call.database)) return false;
  QualifiedName name{binders_.tables.get_plan_database(""), std::string(call.name)};
  if (!has_stored_function(name, context_, input_.tables)) {
    plan_.absent_functions.push_back(std::move(name));
    return false;
  }
  if (ResolvedNames* names = state_.get_resolved_names()) names->hiding_calls.insert(&call);
  return true;
}

ExpressionPtr ExpressionBinder::bind_stored_call(const ast::Call& call, Scope& scope) {
  if (state_.text.is_stored && !state_.text.view_scope.is_in_view) {
    throw_error(ErrorNumber::kExpressionNotAllowed,
                "Function or expression '{}' cannot be used in a table's definition", call.text);
  }
  FunctionReference function{
      .database = binders_.tables.get_plan_database(call.database.value_or("")),
      .name = std::string(call.name),
      .scope = state_.text.view_scope,
      .state = state_.allocate_state()};
  const std::string_view database =
      function.database.empty() ? input_.tables.get_default_database() : function.database;
  function.signature = context_.programs->get_signature(input_.tables.get_cache(), database,
                                                        call.name, function.scope);
  if (function.signature.parameter_count != call.arguments.size()) {
    throw_error(ErrorNumber::kWrongRoutineArgumentCount,
                "Incorrect number of arguments for FUNCTION {}.{}; expected {}, got {}", database,
                call.name, function.signature.parameter_count, call.arguments.size());
  }
  ExpressionList arguments = bind_list(call.arguments, scope);
  plan_.functions.push_back(std::move(function));
  return std::make_shared<StoredFunctionNode>(
      plan_.functions.size() - 1, plan_.functions.back().signature, std::move(arguments),
      state_.may_assign_user_variables());
}

// Returns null for a call that needs nothing more than its bound arguments.
ExpressionPtr ExpressionBinder::bind_special_call(const ast::Call& call, Scope& scope) {
  const std::string_view name = call.name;
  const ast::ExpressionList arguments = call.arguments;
  const auto bind_argument = [&](std::size_t index) { return bind(*arguments[index], scope); };
  if (name == "case" || name == "case_value") return bind_case(call, scope);
  if ((name == "in" || is_comparison(name)) && std::ranges::any_of(arguments, is_row)) {
    return bind_row_comparison(call, scope);
  }
  if (arguments.size() == 1) {
    if (name == "values") return binders_.inserts.bind_inserted_value(*arguments[0]);

    const auto* operand = arguments[0]->try_as<ast::Call>();
    if (name == "not" && operand != nullptr && operand->name == "isnull" &&
        operand->arguments.size() == 1) {
      return bind_null_test(*operand->arguments[0], scope, true);
    }
  } else if (arguments.size() == 2 && name == "extract") {
    return factory_.make_extract(get_interval_unit(*arguments[0]), bind_argument(1));
  } else if (arguments.size() == 3) {
    if (name == "date_add" || name == "date_sub") {
      ExpressionPtr date = bind_argument(0);
      return factory_.make_date_add(std::move(date), bind_argument(1),
                                    get_interval_unit(*arguments[2]), name == "date_sub");
    }
    if (name == "timestampadd") {
      ExpressionPtr amount = bind_argument(1);
      return factory_.make_date_add(bind_argument(2), std::move(amount),
                                    get_interval_unit(*arguments[0]), false);
    }
    if (name == "timestampdiff") {
      ExpressionPtr start = bind_argument(1);
      return factory_.make_timestamp_diff(get_interval_unit(*arguments[0]), std::move(start),
                                          bind_argument(2));
    }
  }
  return nullptr;
}

ExpressionPtr ExpressionBinder::bind_case(const ast::Call& call, Scope& scope) {
  ExpressionList branches = bind_list(call.arguments, scope);
  ExpressionPtr operand;
  ExpressionPtr otherwise;
  if (call.name == "case_value" && !branches.empty()) {
    operand = branches.front();
    branches.erase(branches.begin());
  }
  if (branches.size() % 2 == 1) {
    otherwise = branches.back();
    branches.pop_back();
  }
  if (branches.empty()) throw_error(ErrorNumber::kSyntaxError, "CASE needs a WHEN clause");
  return factory_.make_case(std::move(operand), std::move(branches), std::move(otherwise));
}

ExpressionPtr ExpressionBinder::bind_null_test(const ast::Expression& operand, Scope& scope,
                                               bool is_negated) {
  const ExpressionPtr value = bind(operand, scope);
  ExpressionPtr test = factory_.make_call(is_negated ? "is not null" : "is null", {value});
  const auto* name = operand.try_as<ast::Column>();
  const TypeId type = value->type().id;
  if (is_negated || name == nullptr || (type != TypeId::kDate && type != TypeId::kDatetime) ||
      (scope.clause != Clause::kWhere && scope.clause != Clause::kOn &&
       scope.clause != Clause::kOuterOn && scope.clause != Clause::kHaving) ||
      !scope.relation) {
    return test;
  }
  // In a search condition, IS NULL also finds the zero date in a NOT NULL column.
  const NamedColumn* column = binders_.names.find_column(*name, *scope.relation, scope.clause);
  if (column == nullptr) return test;
  const Type& declared_type =
      column->origin
          ? plan_.tables[column->origin->table].definition->columns[column->origin->column].type
          : static_cast<const Type&>(value->type());
  if (declared_type.is_nullable && !column->is_declared_not_null) return test;
  const ExpressionPtr zero = std::make_shared<ZeroDateNode>(value->type());
  return factory_.make_call("or", {std::move(test), factory_.make_call("=", {value, zero})});
}

ExpressionPtr ExpressionBinder::bind_row_comparison(const ast::Call& call, Scope& scope) {
  const ast::ExpressionList arguments = call.arguments;
  const std::string_view comparison = call.name == "in" ? "=" : call.name;
  if (arguments.size() == 2) {
    if (const ast::Query* query = find_scalar_query(*arguments[1])) {
      return binders_.subqueries.bind_subquery_comparison(Subquery::Kind::kRow, comparison,
                                                          *arguments[0], *query, scope, false);
    }
    if (const ast::Query* query = find_scalar_query(*arguments[0])) {
      return binders_.subqueries.bind_subquery_comparison(
          Subquery::Kind::kRow, mirror_comparison(comparison), *arguments[1], *query, scope, false);
    }
  }
  const bool repeats_operands = call.name != "=" && call.name != "<=>" && call.name != "<>";
  ExpressionList operands;
  std::vector<ComputedSlot> computed;
  const auto bind_operands = [&](const ast::Expression& syntax) {
    ExpressionList row = bind_row(syntax, scope);
    for (ExpressionPtr& operand : row) {
      operands.push_back(operand);
      if (repeats_operands && operand->volatility() == Volatility::kPerCall &&
          !operand->has_dynamic_type())
        operand = state_.compute_into_slot(operand, computed, nullptr);
    }
    return row;
  };
  const ExpressionList left = bind_operands(*arguments[0]);
  std::vector<ExpressionList> rows;
  for (const ast::Expression* argument : arguments.subspan(1)) {
    state_.count_nodes(left.size());
    rows.push_back(bind_operands(*argument));
    if (rows.back().size() != left.size()) throw_operand_count_error(left.size());
  }
  ExpressionPtr result = call.name == "in"
                             ? factory_.make_row_in(left, rows)
                             : factory_.make_row_comparison(comparison, left, rows.front());
  if (computed.empty()) return result;
  return std::make_shared<RowComparisonNode>(std::move(operands), std::move(computed),
                                             std::move(result));
}

ExpressionPtr ExpressionBinder::bind_match(const ast::Match& match, Scope& scope) {
  const Relation empty_relation;
  std::vector<ColumnOrigin> origins;
  for (const ast::Column* name : match.columns) {
    const NamedColumn& column = binders_.names.get_column(
        *name, scope.relation ? *scope.relation : empty_relation, scope.clause);
    if (!column.origin || scope.block == nullptr) {
      throw_error(ErrorNumber::kWrongArguments, "Incorrect arguments to MATCH");
    }
    origins.push_back(*column.origin);
  }
  const TableDefinition& definition = *plan_.tables[origins.front().table].definition;
  const auto index =
      std::ranges::find_if(definition.indexes, [&](const IndexDefinition& candidate) {
        return candidate.kind == IndexKind::kFulltext &&
               std::ranges::is_permutation(candidate.parts, origins, {}, &KeyPart::column_index,
                                           &ColumnOrigin::column);
      });
  const bool is_one_table = std::ranges::all_of(
      origins, [&](const ColumnOrigin& origin) { return origin.table == origins.front().table; });
  const bool has_index = is_one_table && index != definition.indexes.end();
  if (!is_one_table && !match.is_boolean_mode) {
    throw_error(ErrorNumber::kWrongArguments, "Incorrect arguments to MATCH");
  }
  if (definition.engine == TableEngine::kMemory) {
    throw_error(ErrorNumber::kEngineLacksFulltext,
                "The storage engine MEMORY doesn't support FULLTEXT indexes");
  }
  if (!has_index && (!match.is_boolean_mode || definition.engine == TableEngine::kInnoDb)) {
    throw_error(ErrorNumber::kNoFulltextIndex,
                "Can't find FULLTEXT index matching the column list");
  }
  const ExpressionPtr pattern = bind(*match.pattern, scope);
  if (!list_slots(*pattern).empty()) {
    throw_error(ErrorNumber::kWrongArguments, "Incorrect arguments to AGAINST");
  }
  const Type& first_type = definition.columns[origins.front().column].type;
  const Collation& collation =
      first_type.has_collation() ? *first_type.collation : *definition.collation;
  ExpressionList unindexed_columns;
  for (const ast::Column* name : has_index ? decltype(match.columns)() : match.columns) {
    unindexed_columns.push_back(
        factory_.make_cast(bind(*name, scope), make_string_type(TypeId::kLongText, collation)));
  }
  return std::make_shared<MatchNode>(FulltextSearch{
      .state = state_.allocate_state(),
      .table = origins.front().table,
      .index = static_cast<std::uint32_t>(index - definition.indexes.begin()),
      .row_key_slot = origins.front().first_slot + static_cast<Slot>(definition.columns.size()),
      .pattern = factory_.make_cast(pattern, make_string_type(TypeId::kVarchar, collation)),
      .is_boolean_mode = match.is_boolean_mode,
      .unindexed_columns = std::move(unindexed_columns)});
}

}  // namespace tenantdb::sql
