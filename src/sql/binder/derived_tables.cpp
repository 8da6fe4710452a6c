#include <algorithm>

#include "sql/binder/binders.h"
#include "sql/binder/column_dependencies.h"
#include "sql/parser/parser.h"
#include "sql/parser/printer.h"
#include "sql/planner/analyzer.h"
#include "sql/stack_check.h"

// Views, common table expressions and subqueries in FROM.
namespace tenantdb::sql {
namespace {

// A merged item is evaluated at each of its uses, after the enclosing query's joins.
bool prevents_merging(const ast::Expression& expression) {
  if (const auto* call = expression.try_as<ast::Call>()) {
    return call->window != nullptr || is_aggregate_call(expression) || is_volatile_call(*call);
  }
  return expression.kind == ast::ExpressionKind::kSubquery ||
         expression.kind == ast::ExpressionKind::kUserVariable;
}

// A write needs its view merged, even if a subquery then runs at each use. As in MariaDB, the write
// ignores the order of the view.
bool prevents_writing(const ast::Expression& expression) {
  if (expression.kind != ast::ExpressionKind::kSubquery) return prevents_merging(expression);
  bool is_volatile = false;
  const auto inspect = [&](const ast::Expression& node) {
    is_volatile |=
        node.kind == ast::ExpressionKind::kCall && is_volatile_call(node.as<ast::Call>());
  };
  print_expression(expression, {.inspect = inspect});
  return is_volatile;
}

bool has_mergeable_clauses(const ast::Select& select) {
  return select.from != nullptr && !select.is_distinct && select.group_by.empty() &&
         !select.having && !select.limit.row_count;
}

bool can_merge(const ast::Select& select, bool is_nullable, bool is_target_view) {
  if (!has_mergeable_clauses(select) || (!select.order_by.empty() && !is_target_view) ||
      !select.common_tables.empty() || select.lock.mode != ast::RowLock::kNone) {
    return false;
  }
  return std::ranges::all_of(select.items, [&](const ast::SelectItem& item) {
    // An outer join sets columns to NULL, which would not make every expression NULL.
    const ast::ExpressionKind kind = item.expression->kind;
    return kind == ast::ExpressionKind::kColumn || kind == ast::ExpressionKind::kStar ||
           (!is_nullable &&
            !contains_node(*item.expression, is_target_view ? prevents_writing : prevents_merging));
  });
}

// MariaDB replaces a scalar subquery without a table by its item.
bool is_stored_function_result(const ast::Expression* syntax) {
  if (syntax == nullptr) return false;
  if (const auto* subquery = syntax->try_as<ast::Subquery>()) {
    const auto* select = subquery->query->try_as<ast::Select>();
    return select != nullptr && select->from == nullptr && select->where == nullptr &&
           is_stored_function_result(select->items.front().expression);
  }
  const auto* call = syntax->try_as<ast::Call>();
  return call != nullptr && is_stored_call(*call);
}

// Whether MariaDB merges a view with this query, and so applies an outer locking clause to it.
bool inherits_locking_clause(const ast::Query& query) {
  const auto* select = query.try_as<ast::Select>();
  return select != nullptr && !select->is_distinct && select->group_by.empty() && !select->having &&
         !select->limit.row_count &&
         std::ranges::none_of(select->items, [](const ast::SelectItem& item) {
           return contains_node(*item.expression, is_aggregate_call);
         });
}

ResultColumn describe_derived_column(const ResultColumn& inner, std::string_view alias) {
  ResultColumn column = inner;
  column.table = alias;
  column.original_table = alias;
  column.original_name = inner.name;
  return column;
}

bool reads_table(const ast::Query& query, std::string_view name);

bool reads_table(const ast::TableReference& table, std::string_view name) {
  check_stack();
  if (const auto* named = table.try_as<ast::NamedTable>()) {
    return named->name.database.empty() && are_names_equal(named->name.name, name);
  }
  if (const auto* join = table.try_as<ast::Join>()) {
    return reads_table(*join->left, name) || reads_table(*join->right, name);
  }
  return reads_table(*table.as<ast::DerivedTable>().query, name);
}

// Whether a FROM clause of `query` or of its derived tables has the unqualified `name`.
bool reads_table(const ast::Query& query, std::string_view name) {
  check_stack();
  if (const auto* select = query.try_as<ast::Select>()) {
    return select->from != nullptr && reads_table(*select->from, name);
  }
  if (const auto* operation = query.try_as<ast::SetOperation>()) {
    return reads_table(*operation->left, name) || reads_table(*operation->right, name);
  }
  const auto* nested = query.try_as<ast::NestedQuery>();
  return nested != nullptr && reads_table(*nested->query, name);
}

// The operands of the UNION that defines a recursive table.
struct RecursiveOperands {
  std::vector<const ast::Query*> anchors;
  std::vector<const ast::Query*> steps;  // Those that read the table.
  bool is_distinct = false;

  void add_query(const ast::Query& query, std::string_view table_name) {
    check_stack();
    const auto* operation = query.try_as<ast::SetOperation>();
    if (operation == nullptr || operation->type != ast::SetOperation::Type::kUnion ||
        query.has_clauses()) {
      (reads_table(query, table_name) ? steps : anchors).push_back(&query);
      return;
    }
    is_distinct |= operation->is_distinct;
    add_query(*operation->left, table_name);
    add_query(*operation->right, table_name);
  }
};

bool is_view_error(ErrorNumber number) {
  return number == ErrorNumber::kRoutineOrSavepointMissing ||
         number == ErrorNumber::kRoutineAccessDenied || number == ErrorNumber::kNoSuchTable ||
         number == ErrorNumber::kUnknownColumn;
}

}  // namespace

// MariaDB also merges orders, subqueries, and expressions within outer joins.
bool is_merged_by_mariadb(const ast::Select& select) {
  return has_mergeable_clauses(select) &&
         std::ranges::none_of(select.items, [](const ast::SelectItem& item) {
           return contains_node(*item.expression, [](const ast::Expression& node) {
             return node.kind != ast::ExpressionKind::kSubquery && prevents_merging(node);
           });
         });
}

void DerivedTableBinder::name_derived_columns(NamedTable& table,
                                              ast::List<std::string_view> names) {
  if (!names.empty() && names.size() != table.columns.size()) {
    throw_error(ErrorNumber::kWrongCommonTableColumnCount,
                "WITH column list and SELECT field list have different column counts");
  }
  for (std::size_t index = 0; index < table.columns.size(); ++index) {
    ResultColumn& column = table.columns[index].description;
    if (!names.empty()) column.original_name = column.name = names[index];
    for (std::size_t earlier = 0; earlier < index; ++earlier) {
      if (are_names_equal(table.columns[earlier].description.name, column.name)) {
        throw_error(ErrorNumber::kDuplicateColumnName, "Duplicate column name '{}'", column.name);
      }
    }
  }
}

NamedTable& DerivedTableBinder::bind_view(std::uint32_t reference_index, const JoinContext& join) {
  const TableReference reference = plan_.tables[reference_index];
  const TableDefinition& definition = *reference.definition;
  const std::string_view database = input_.tables.resolve_database(reference.database);
  const Table* view = input_.tables.find_table(database, reference.name, reference.scope);
  if (std::ranges::count(open_views_, view) != 0) {
    throw_error(ErrorNumber::kViewRecursion, "`{}`.`{}` contains view recursion", database,
                reference.name);
  }
  ViewScope view_scope = state_.text.view_scope;
  view_scope.is_in_view = true;
  if (!definition.view.has_invoker_rights) {
    view_scope.definer = definition.view.definer;
    view_scope.allows_missing_definer = definition.view.allows_missing_definer;
  }
  const ScopedValue text(state_.text,
                         {.is_stored = true,
                          .database = reference.database,
                          .view_scope = view_scope,
                          .literal_collation = definition.collation,
                          .has_qualified_columns = definition.view.has_qualified_columns});
  const auto throw_invalid_view = [&] {
    throw_error(ErrorNumber::kViewInvalid,
                "View '{}.{}' references invalid table(s) or column(s) or function(s) or "
                "definer/invoker of view lack rights to use them",
                database, reference.name);
  };

  open_views_.push_back(view);
  NamedTable* table = nullptr;
  try {
    table = &bind_derived_table(parse_query(definition.view.query_text, state_.arena),
                                reference.alias, nullptr, join, &definition.view);
  } catch (const SqlError& error) {
    if (!is_view_error(error.number())) throw;
  }
  open_views_.pop_back();
  if (table == nullptr || table->columns.size() != definition.columns.size()) throw_invalid_view();

  table->database = reference.database;
  if (definition.view.check_option != CheckOption::kNone) {
    ExpressionList conditions = table->own_conditions;
    if (definition.view.check_option == CheckOption::kCascaded) conditions = table->all_conditions;
    for (const ExpressionPtr& condition : conditions)
      table->checks.push_back({reference.name, condition, true});
    table->has_check_option = true;
  }
  for (std::size_t index = 0; index < table->columns.size(); ++index) {
    ResultColumn& column = table->columns[index].description;
    column.original_name = column.name = definition.columns[index].name;
    column.original_table = reference.name;
    column.database = reference.database;
    column.is_in_default_database = reference.database.empty();
  }
  return *table;
}

NamedTable* DerivedTableBinder::bind_common_table(const ast::NamedTable& syntax,
                                                  const JoinContext& join) {
  if (!syntax.name.database.empty()) return nullptr;
  const std::string_view alias = syntax.alias.empty() ? syntax.name.name : syntax.alias;
  for (const CommonTables* clause = state_.text.common_tables; clause; clause = clause->parent) {
    const auto visible = clause->owner->common_tables.first(clause->visible_count);
    const auto found = std::ranges::find_if(visible, [&](const ast::CommonTable& candidate) {
      return are_names_equal(candidate.name, syntax.name.name);
    });
    if (found == visible.end()) continue;

    NamedTable* table = nullptr;
    if (clause->recursion != nullptr && found + 1 == visible.end()) {
      table = &bind_recursive_reference(*clause->recursion, alias, join);
    } else {
      table = &bind_common_table_query(*clause, static_cast<std::size_t>(found - visible.begin()),
                                       alias, join);
    }
    table->is_updatable = false;
    name_derived_columns(*table, found->column_names);
    return table;
  }
  return nullptr;
}

NamedTable& DerivedTableBinder::bind_recursive_reference(Recursion& recursion,
                                                         std::string_view alias,
                                                         const JoinContext& join) {
  if (recursion.columns == nullptr) {
    throw_error(ErrorNumber::kRecursionWithoutAnchor,
                "Recursive WITH table '{}' must be a UNION of anchor queries and recursive queries",
                alias);
  }
  return add_materialized_table({.kind = Source::Kind::kWorkingTable,
                                 .alias = std::string(alias),
                                 .working_table = recursion.working_table,
                                 .outer_slots = {recursion.iteration_slot}},
                                *recursion.columns, join);
}

NamedTable& DerivedTableBinder::bind_common_table_query(const CommonTables& clause,
                                                        std::size_t index, std::string_view alias,
                                                        const JoinContext& join) {
  const ast::Query& query = *clause.owner->common_tables[index].query;
  Recursion recursion;
  CommonTables visible{clause.parent, clause.owner, index, clause.outer_scope};
  if (clause.owner->is_recursive) {
    ++visible.visible_count;
    visible.recursion = &recursion;
  }
  const ScopedValue common_tables(state_.text.common_tables, &visible);
  const QueryPtr recursive_query =
      clause.owner->is_recursive
          ? bind_recursive_query(clause.owner->common_tables[index], recursion, clause.outer_scope)
          : nullptr;
  return recursive_query ? add_derived_source(recursive_query, alias, join)
                         : bind_derived_table(query, alias, clause.outer_scope, join);
}

QueryPtr DerivedTableBinder::bind_union_all(std::span<const ast::Query* const> operands,
                                            Scope* outer, std::string_view role) {
  check_stack();
  if (operands.size() == 1) return binders_.queries.bind_query(*operands.front(), outer, role);
  QueryPtr left = bind_union_all(operands.first(operands.size() / 2), outer, role);
  return binders_.queries.make_set_operation(
      ast::SetOperation::Type::kUnion, false, std::move(left),
      bind_union_all(operands.subspan(operands.size() / 2), outer, role));
}

QueryPtr DerivedTableBinder::bind_recursive_query(const ast::CommonTable& table,
                                                  Recursion& recursion, Scope* outer) {
  RecursiveOperands operands;
  operands.add_query(*table.query, table.name);
  if (operands.anchors.empty() || operands.steps.empty()) return nullptr;

  const ScopedValue pins_literals(state_.pins_literals, true);
  const ScopedValue materialized(state_.is_in_materialized_table, true);
  auto query = std::make_shared<RecursiveQuery>();
  query->anchor = bind_union_all(operands.anchors, outer, "DERIVED");
  if (operands.anchors.size() > 1) binders_.queries.unify_set_operation(*query->anchor);
  query->columns = query->anchor->columns;
  for (ResultColumn& column : query->columns) {
    column.type.is_nullable = true;
    column.type.traits.is_current_time = column.type.traits.prints_value_digits = false;
  }
  recursion.columns = &query->columns;
  recursion.working_table = query->working_table = state_.allocate_state();
  recursion.iteration_slot = query->iteration_slot = state_.allocate_slots(1, nullptr);
  state_.iteration_slots.push_back(query->iteration_slot);
  query->step = bind_union_all(operands.steps, outer, "RECURSIVE UNION");

  const QueryPtr all_operands = binders_.queries.make_set_operation(
      ast::SetOperation::Type::kUnion, false, query->anchor, query->step);
  binders_.queries.convert_columns(*query->step, query->columns);
  query->is_distinct = operands.is_distinct;
  query->is_volatile = all_operands->is_volatile;
  query->outer_slots = all_operands->outer_slots;
  std::erase(query->outer_slots, recursion.iteration_slot);
  return query;
}

NamedTable& DerivedTableBinder::bind_derived_table(const ast::Query& query, std::string_view alias,
                                                   Scope* outer, JoinContext join,
                                                   const ViewDefinition* view) {
  const bool is_materialized = view != nullptr && view->is_materialized;
  if (view == nullptr || is_materialized || !inherits_locking_clause(query)) {
    join.lock = state_.default_lock;
    join.wait = txn::LockWait::kWait;
  }
  const auto* select = is_materialized ? nullptr : query.try_as<ast::Select>();
  if (select != nullptr &&
      can_merge(*select, join.is_nullable, join.may_be_target && state_.text.is_stored)) {
    return merge_derived_table(*select, alias, outer, join);
  }
  const ScopedValue lock(state_.default_lock, join.lock);
  const bool is_mergeable = select != nullptr && is_merged_by_mariadb(*select);
  const ScopedValue materialized(state_.is_in_materialized_table,
                                 state_.is_in_materialized_table || !is_mergeable);
  join.is_whole_inner_side &= !is_mergeable;
  // An expression that MariaDB merges is no column there, and so has no declaration.
  std::vector<std::size_t> expression_indexes;
  std::vector<std::size_t> function_indexes;
  const auto list_expressions = [&](Scope& scope) {
    for (std::size_t index = 0; index < scope.items.size(); ++index) {
      const SelectItem& item = scope.items[index];
      if (is_mergeable && item.column == nullptr) expression_indexes.push_back(index);
      if (!is_mergeable && is_stored_function_result(item.syntax))
        function_indexes.push_back(index);
    }
  };
  const QueryPtr bound = binders_.queries.bind_query(query, outer, "DERIVED", list_expressions);
  if (is_mergeable) SelectBinder::use_exact_outputs(*bound);
  // As in MariaDB, a stored function's materialized result has the coercibility of a column.
  for (const std::size_t index : function_indexes) {
    Coercibility& coercibility = bound->columns[index].type.coercibility;
    if (coercibility == Coercibility::kLiteral) coercibility = Coercibility::kImplicit;
  }
  NamedTable& table = add_derived_source(bound, alias, join);
  join.scope.block->join.sources.back().is_merged_by_mariadb = is_mergeable;
  for (const std::size_t index : expression_indexes)
    table.columns[index].is_declared_not_null = false;
  for (std::size_t index = 0; is_mergeable && index < table.columns.size(); ++index) {
    const Expression& output = *static_cast<const QueryBlock&>(*bound).outputs[index];
    ExpressionPtr& column = table.columns[index].expression;
    if (output.type().id == TypeId::kDecimal && !get_slot(output))
      column = make_quotient_node(column);
  }
  for (NamedColumn& column : table.columns) column.is_merged = is_mergeable;
  return table;
}

// Joins the derived table's own sources into the enclosing block, so that outer conditions reach
// their indexes.
NamedTable& DerivedTableBinder::merge_derived_table(const ast::Select& select,
                                                    std::string_view alias, Scope* outer,
                                                    const JoinContext& join) {
  const auto depth = state_.descend(kQueryDepthWeight);
  QueryBlock& block = *join.scope.block;
  block.join.is_straight |= select.is_straight_join;
  const std::size_t first_source = block.join.sources.size();
  const auto first_reference = static_cast<std::uint32_t>(plan_.tables.size());
  Scope scope{.parent = outer, .block = &block};
  const Relation relation = binders_.tables.bind_from(
      *select.from,
      {scope, join.nest, join.is_nullable, join.lock, join.wait, join.access, join.may_be_target});
  scope.relation = &relation;
  binders_.selects.list_items(select.items, scope);
  binders_.selects.bind_items(scope);

  NamedTable& table = state_.named_tables.emplace_back(NamedTable{.alias = std::string(alias)});
  table.sources = make_source_set(block.join.sources.size()) - make_source_set(first_source);
  if (select.where != nullptr) {
    table.all_conditions = table.own_conditions = {
        binders_.expressions.bind_clause(*select.where, scope, Clause::kWhere)};
    add_conditions(join.nest, table.own_conditions.front());
  }
  for (const NamedTable* inner : relation.tables) {
    std::ranges::copy(inner->all_conditions, std::back_inserter(table.all_conditions));
  }
  table.is_updatable = std::ranges::all_of(relation.tables, &NamedTable::is_updatable);
  // As in MariaDB, a view of one table is read-only if its subqueries read that table too.
  if (table.is_updatable && join.may_be_target && select.from->kind == ast::TableKind::kNamed) {
    const std::vector<const TableReference*> uses =
        binders_.writes.list_other_uses(first_reference);
    table.is_updatable = uses.empty() || uses.back() < &plan_.tables[first_reference];
  }
  for (const SelectItem& item : scope.items) {
    table.columns.push_back({describe_derived_column(item.output.description, alias),
                             item.exact_value, item.output.origin});
    table.columns.back().is_merged = true;
  }
  return table;
}

NamedTable& DerivedTableBinder::add_derived_source(const QueryPtr& query, std::string_view alias,
                                                   const JoinContext& join) {
  bool is_volatile = query->is_volatile;
  if (query->kind == Query::Kind::kBlock) {
    auto& block = static_cast<QueryBlock&>(*query);
    is_volatile |= std::ranges::any_of(block.join.sources, &Source::is_volatile);
    // The decimal of a user variable or a long literal is rounded to its column's scale.
    for (ExpressionPtr& output : block.outputs) {
      const ExpressionTraits& traits = output->type().traits;
      if (!traits.prints_value_digits && traits.extended_scale == 0) continue;
      output =
          factory_.make_result(factory_.make_conversion(output, output->type().get_column_type()));
    }
  }
  return add_materialized_table({.kind = Source::Kind::kDerived,
                                 .alias = std::string(alias),
                                 .query = query,
                                 .is_volatile = is_volatile,
                                 .outer_slots = query->outer_slots},
                                query->columns, join);
}

NamedTable& DerivedTableBinder::add_materialized_table(Source source,
                                                       const std::vector<ResultColumn>& columns,
                                                       const JoinContext& join) {
  NamedTable& table = state_.named_tables.emplace_back(NamedTable{.alias = source.alias});
  source.column_count = static_cast<std::uint32_t>(columns.size());
  Slot slot = binders_.tables.add_source(std::move(source), join).first_slot;
  table.sources = make_source_set(join.scope.block->join.sources.size() - 1);
  for (const ResultColumn& inner : columns) {
    ResultColumn column =
        describe_derived_column({.name = inner.name, .type = inner.type}, table.alias);
    column.type.is_nullable |= join.is_nullable;
    column.type.traits = inner.type.traits.get_materialized_traits();
    auto node = std::make_shared<SlotNode>(slot++, column.type);
    table.columns.push_back({std::move(column), std::move(node)});
    // MariaDB's temporary table has nullable columns only if it is an outer join's whole inner
    // side.
    table.columns.back().is_declared_not_null =
        !inner.type.is_nullable && !join.is_whole_inner_side;
  }
  return table;
}

}  // namespace tenantdb::sql
