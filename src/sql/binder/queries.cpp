#include <algorithm>
#include <set>

#include "sql/binder/binders.h"
#include "sql/expression/call.h"
#include "sql/parser/printer.h"
#include "sql/planner/analyzer.h"
#include "sql/stack_check.h"
#include "sql/types/ascii.h"
#include "sql/types/numeric.h"

// The forms of query other than a single SELECT.
namespace tenantdb::sql {
namespace {

constexpr std::size_t kMaxCommonTableCount = 64;

void collect_operands(Query& query, std::vector<Query*>& operands) {
  check_stack();
  if (query.kind != Query::Kind::kSetOperation) {
    operands.push_back(&query);
    return;
  }
  collect_operands(*static_cast<SetOperation&>(query).left, operands);
  collect_operands(*static_cast<SetOperation&>(query).right, operands);
}

// For an operand of a distinct UNION, which removes the duplicates of the unions within it too.
void keep_union_duplicates(Query& query) {
  check_stack();
  if (query.kind != Query::Kind::kSetOperation) return;
  auto& operation = static_cast<SetOperation&>(query);
  if (operation.type != ast::SetOperation::Type::kUnion) return;
  operation.is_distinct = false;
  keep_union_duplicates(*operation.left);
  keep_union_duplicates(*operation.right);
}

bool calculates_found_rows(const ast::Query* query) {
  while (const auto* operation = query->try_as<ast::SetOperation>()) query = operation->left;
  return query->kind == ast::QueryKind::kSelect && query->as<ast::Select>().calculates_found_rows;
}

std::string_view get_operand_role(ast::SetOperation::Type type) {
  using Type = ast::SetOperation::Type;
  return type == Type::kUnion ? "UNION" : type == Type::kIntersect ? "INTERSECT" : "EXCEPT";
}

// Records the column names of VALUES if printing would change one. Equal names cannot be referred
// to.
void record_value_names(ast::ExpressionList first_row, const std::vector<ResultColumn>& columns,
                        ResolvedNames& names) {
  std::set<std::string> distinct_names;
  bool is_changed = false;
  for (std::size_t index = 0; index < columns.size(); ++index) {
    if (!distinct_names.insert(ascii::to_lower(columns[index].name)).second) return;
    is_changed |= first_row[index]->kind != ast::ExpressionKind::kLiteral ||
                  print_expression(*first_row[index]) != columns[index].name;
  }
  for (std::size_t index = 0; is_changed && index < columns.size(); ++index) {
    names.item_names[first_row[index]] = columns[index].name;
  }
}

// A decimal's text has as many of its own fractional digits as fit the column.
Value format_exact_decimal(const Arguments& arguments) {
  const std::size_t length = std::max<std::size_t>(arguments.node.type().get_display_length(),
                                                   arguments.get_bytes(0).size());
  return arguments.make_string(arguments.get_decimal(0).to_string().substr(0, length));
}

// Values that print alike as DOUBLE(M,D) must also be duplicates of each other.
ExpressionPtr convert_operand_column(const ExpressionFactory& factory, ExpressionPtr column,
                                     const ExpressionType& type) {
  if (column->type().id == TypeId::kDecimal && !column->type().is_zerofill && type.is_string() &&
      !type.is_uuid())
    return make_function(type, {std::move(column)}, format_exact_decimal);
  column = factory.make_conversion(std::move(column), type);
  if (type.id != TypeId::kDouble || type.scale == kFloatingScale) return column;
  return make_function(type, {std::move(column)}, [scale = type.scale](const Arguments& arguments) {
    return Value::from_double(round_fraction(arguments.get_double(0), scale));
  });
}

}  // namespace

QueryPtr QueryBinder::bind_query(const ast::Query& query, Scope* outer, std::string_view role,
                                 BlockHook before_analysis) {
  const auto depth = state_.descend(kQueryDepthWeight);
  if (query.common_tables.size() > kMaxCommonTableCount) {
    throw_error(ErrorNumber::kTooManyCommonTables, "Too many WITH elements in WITH clause");
  }
  for (std::size_t index = 0; index < query.common_tables.size(); ++index) {
    const std::string_view name = query.common_tables[index].name;
    if (std::ranges::any_of(query.common_tables.first(index), [&](const ast::CommonTable& earlier) {
          return are_names_equal(earlier.name, name);
        })) {
      throw_error(ErrorNumber::kDuplicateCommonTable, "Duplicate query name `{}` in WITH clause",
                  name);
    }
  }
  const CommonTables common_tables{state_.text.common_tables, &query, query.common_tables.size(),
                                   outer};
  const ScopedValue visible_tables(state_.text.common_tables, &common_tables);

  if (const auto* select = query.try_as<ast::Select>()) {
    return binders_.selects.bind_select(*select, outer, role, before_analysis);
  }
  QueryPtr body;
  if (const auto* operation = query.try_as<ast::SetOperation>()) {
    QueryPtr left = bind_set_operand(*operation->left, outer, role);
    body = make_set_operation(
        operation->type, operation->is_distinct, std::move(left),
        bind_set_operand(*operation->right, outer, get_operand_role(operation->type)));
    unify_set_operation(*body);
  } else if (const auto* values = query.try_as<ast::Values>()) {
    body = bind_values(*values, outer);
  } else {
    body = bind_query(*query.as<ast::NestedQuery>().query, outer, role, before_analysis);
  }
  if (query.order_by.empty() && query.limit.row_count == nullptr) return body;
  return wrap_query(std::move(body), &query, outer);
}

// Leaves the types of a chain of set operations to be unified once, at its root.
QueryPtr QueryBinder::bind_set_operand(const ast::Query& query, Scope* outer,
                                       std::string_view role) {
  const auto* operation = query.try_as<ast::SetOperation>();
  if (operation == nullptr || query.has_clauses()) return bind_query(query, outer, role);
  if (query.is_grouped_operand) return wrap_query(bind_query(query, outer, role), nullptr, outer);
  const auto depth = state_.descend(1);
  QueryPtr left = bind_set_operand(*operation->left, outer, role);
  return make_set_operation(
      operation->type, operation->is_distinct, std::move(left),
      bind_set_operand(*operation->right, outer, get_operand_role(operation->type)));
}

QueryPtr QueryBinder::make_set_operation(ast::SetOperation::Type type, bool is_distinct,
                                         QueryPtr left, QueryPtr right) {
  if (left->columns.size() != right->columns.size()) {
    throw_error(ErrorNumber::kUnionColumnCountMismatch,
                "The used SELECT statements have a different number of columns");
  }
  auto operation = std::make_shared<SetOperation>();
  operation->type = type;
  operation->is_distinct = is_distinct;
  operation->columns = left->columns;
  operation->is_volatile = left->is_volatile || right->is_volatile;
  std::ranges::set_union(left->outer_slots, right->outer_slots,
                         std::back_inserter(operation->outer_slots));
  if (type == ast::SetOperation::Type::kUnion && is_distinct) {
    keep_union_duplicates(*left);
    keep_union_duplicates(*right);
  }
  operation->left = std::move(left);
  operation->right = std::move(right);
  return operation;
}

void QueryBinder::unify_set_operation(Query& root) {
  std::vector<Query*> operands;
  collect_operands(root, operands);
  std::vector<ResultColumn> columns;
  for (std::size_t column = 0; column < root.columns.size(); ++column) {
    std::vector<ExpressionType> types;
    for (const Query* operand : operands) types.push_back(operand->columns[column].type);
    ExpressionType type = unify_types(types, "UNION");
    if (type.id == TypeId::kNull) {
      type = make_string_type(TypeId::kChar, get_bin_collation(Charset::kBinary));
      type.coercibility = Coercibility::kIgnorable;
    }
    columns.push_back({.name = root.columns[column].name, .type = std::move(type)});
  }
  convert_columns(root, columns);
}

void QueryBinder::convert_columns(Query& query, const std::vector<ResultColumn>& columns) {
  check_stack();
  const auto convert = [&](ExpressionList& outputs) {
    for (std::size_t column = 0; column < columns.size(); ++column) {
      outputs[column] = factory_.make_result(
          convert_operand_column(factory_, std::move(outputs[column]), columns[column].type));
    }
  };
  if (query.kind == Query::Kind::kSetOperation) {
    convert_columns(*static_cast<SetOperation&>(query).left, columns);
    convert_columns(*static_cast<SetOperation&>(query).right, columns);
  } else if (query.kind == Query::Kind::kValues) {
    std::ranges::for_each(static_cast<ValuesQuery&>(query).rows, convert);
  } else {
    SelectBinder::use_exact_outputs(query);
    convert(static_cast<QueryBlock&>(query).outputs);
  }
  query.columns = columns;
}

QueryPtr QueryBinder::bind_values(const ast::Values& syntax, Scope* outer) {
  const ScopedValue pins_literals(state_.pins_literals, true);
  Scope scope{.parent = outer};
  auto values = std::make_shared<ValuesQuery>();
  for (const ast::ExpressionList row : syntax.rows) {
    if (row.empty() || row.size() != syntax.rows.front().size()) {
      throw_error(ErrorNumber::kValuesRowLengthMismatch,
                  "The used table value constructor has a different number of values");
    }
    for (const ExpressionPtr& value :
         values->rows.emplace_back(binders_.expressions.bind_list(row, scope))) {
      visit_slots(*value, [&](Slot slot) { values->outer_slots.push_back(slot); });
      values->is_volatile |= value->volatility() == Volatility::kPerCall;
    }
  }
  sort_and_deduplicate(values->outer_slots);
  std::vector<ResultColumn> columns;
  for (std::size_t column = 0; column < syntax.rows.front().size(); ++column) {
    std::vector<ExpressionType> types;
    for (const ExpressionList& row : values->rows) types.push_back(row[column]->type());
    columns.push_back({.name = binders_.selects.make_item_name(*syntax.rows.front()[column]),
                       .type = unify_types(types, "VALUES")});
  }
  convert_columns(*values, columns);
  if (ResolvedNames* names = state_.get_resolved_names())
    record_value_names(syntax.rows.front(), columns, *names);
  return values;
}

std::shared_ptr<QueryBlock> QueryBinder::wrap_query(QueryPtr query, const ast::Query* clauses,
                                                    Scope* outer) {
  auto block = binders_.selects.create_block("UNION RESULT");
  Scope scope{.parent = outer, .block = block.get()};
  const Relation relation = make_relation(
      binders_.derived_tables.add_derived_source(query, "", {scope, block->join.nest}));
  scope.relation = &relation;
  binders_.selects.expand_star({}, scope);
  binders_.selects.bind_items(scope);
  if (clauses != nullptr) {
    binders_.selects.bind_order_by(clauses->order_by, scope);
    binders_.selects.bind_limit(clauses->limit, *block);
    block->calculates_found_rows = calculates_found_rows(clauses);
  }
  binders_.selects.set_outputs(scope);
  block->columns = query->columns;
  analyze_block(*block, factory_, plan_);
  block->is_volatile |= query->is_volatile;
  return block;
}

}  // namespace tenantdb::sql
