#include <algorithm>

#include "sql/binder/binders.h"
#include "sql/stack_check.h"

namespace tenantdb::sql {
namespace {

[[noreturn]] void throw_ambiguous_column(const ast::Column& column, Clause clause) {
  throw_error(ErrorNumber::kAmbiguousColumn, "Column '{}' in {} is ambiguous",
              format_column_name(column), get_clause_name(clause));
}

[[noreturn]] void throw_unknown_column(const ast::Column& column, Clause clause) {
  throw_error(ErrorNumber::kUnknownColumn, "Unknown column '{}' in '{}'",
              format_column_name(column), get_clause_name(clause));
}

std::size_t count_tree_nodes(const Expression& expression) {
  check_stack();
  std::size_t count = 1;
  for (const ExpressionPtr& argument : expression.arguments()) count += count_tree_nodes(*argument);
  return count;
}

// MariaDB's HAVING reads all digits of a quotient that no temporary table or row copy has rounded.
bool reads_unrounded_item(const SelectItem& item, const Scope& scope) {
  const ExpressionPtr& value = item.exact_value;
  if (scope.clause != Clause::kHaving || value == nullptr || value->type().id != TypeId::kDecimal ||
      value->volatility() == Volatility::kPerCall)
    return false;
  if (!scope.group_keys.empty()) {
    return !scope.syntax->is_distinct &&
           (item.has_aggregate || reads_rollup_key(*value, *scope.block));
  }
  return scope.has_implicit_grouping ? item.has_aggregate || value->is_typed_as_constant()
                                     : !scope.syntax->is_distinct;
}

}  // namespace

bool NameResolver::is_table_named(const NamedTable& table, const ast::TableName& name) {
  if (table.alias != name.name) return false;
  if (name.database.empty() || !table.database || *table.database == name.database) return true;
  if (!table.database->empty()) return false;
  plan_.is_cacheable = false;  // The answer depends on the session's database.
  return input_.tables.get_default_database() == name.database;
}

bool NameResolver::is_column_named(const NamedColumn& column, const ast::Column& name,
                                   const Scope& scope) {
  if (!are_names_equal(column.description.name, name.name)) return false;
  return name.table.name.empty() ? !state_.text.has_qualified_columns
                                 : is_table_named(find_owner(*scope.relation, column), name.table);
}

bool NameResolver::names_one_column(const ast::Column& name, const Scope& scope) {
  return std::ranges::count_if(scope.relation->columns, [&](const NamedColumn* column) {
           return is_column_named(*column, name, scope);
         }) == 1;
}

ResolvedNames::Column NameResolver::qualify_column(const NamedColumn& column,
                                                   const Relation& relation, const Scope* scope) {
  const NamedTable& table = find_owner(relation, column);
  const auto check_aliases = [&](const Relation& visible) {
    for (const NamedTable* other : visible.tables) {
      if (other != &table && other->alias == table.alias)
        state_.get_resolved_names()->ambiguous_tables.insert(table.syntax);
    }
  };
  check_aliases(relation);
  for (; scope != nullptr && scope->relation != &relation; scope = scope->parent) {
    if (scope->relation != nullptr) check_aliases(*scope->relation);
  }
  return {table.syntax, column.description.name};
}

void NameResolver::record_column(const ast::Column& name, const NamedColumn& column,
                                 const Relation& relation, const Scope* scope) {
  if (ResolvedNames* names = state_.get_resolved_names())
    names->columns[&name] = qualify_column(column, relation, scope);
}

const NamedColumn* NameResolver::find_column(const ast::Column& column, const Relation& relation,
                                             Clause clause) {
  const NamedColumn* found = nullptr;
  const auto consider = [&](const NamedColumn& candidate) {
    if (!are_names_equal(candidate.description.name, column.name)) return;
    if (found != nullptr) throw_ambiguous_column(column, clause);
    found = &candidate;
  };
  if (column.table.name.empty()) {
    if (state_.text.has_qualified_columns) return nullptr;
    for (const NamedColumn* candidate : relation.columns) consider(*candidate);
    return found;
  }
  for (const NamedTable* table : relation.tables) {
    if (is_table_named(*table, column.table)) std::ranges::for_each(table->columns, consider);
  }
  return found;
}

const NamedColumn& NameResolver::get_column(const ast::Column& column, const Relation& relation,
                                            Clause clause) {
  const NamedColumn* found = find_column(column, relation, clause);
  if (found == nullptr) throw_unknown_column(column, clause);
  record_column(column, *found, relation);
  return *found;
}

// Prefers an item with that name to an item that is a column with that name under an alias.
SelectItem* NameResolver::find_item(const ast::Column& column, Scope& scope) {
  for (const bool is_by_column : {false, true}) {
    SelectItem* found = nullptr;
    for (SelectItem& item : scope.items) {
      const bool is_match =
          is_by_column ? item.column != nullptr && is_column_named(*item.column, column, scope)
                       : column.table.name.empty() &&
                             are_names_equal(item.output.description.name, column.name);
      if (!is_match) continue;
      if (item.column == nullptr) return &item;
      if (found != nullptr && found->column != item.column) {
        throw_ambiguous_column(column, scope.clause);
      }
      if (found == nullptr) found = &item;
    }
    if (found != nullptr) return found;
  }
  return nullptr;
}

ExpressionPtr NameResolver::bind_column(const ast::Column& column, Scope& scope) {
  for (Scope* current = &scope; current != nullptr; current = current->parent) {
    const auto [found, item] = resolve_in_scope(column, *current);
    if (found == nullptr && item == nullptr) continue;
    if (const NamedColumn* source = item != nullptr ? item->column : found) {
      record_column(column, *source, *current->relation, &scope);
    } else if (ResolvedNames* names = state_.get_resolved_names()) {
      names->columns[&column] = {.name = item->output.description.name};
    }
    if (item == nullptr) return use_column(*found, *current);
    const ExpressionPtr value = use_item(*item, *current);
    return reads_unrounded_item(*item, *current) ? item->exact_value : value;
  }
  throw_unknown_column(column, scope.clause);
}

NameResolver::NameTarget NameResolver::resolve_in_scope(const ast::Column& column, Scope& scope) {
  if (scope.clause == Clause::kHaving && !scope.is_in_aggregate && !scope.is_in_subquery) {
    return resolve_in_having(column, scope);
  }
  if (scope.relation != nullptr) {
    if (const NamedColumn* found = find_column(column, *scope.relation, scope.clause)) {
      return {.column = found};
    }
  }
  const bool sees_items = scope.clause == Clause::kGroupBy || scope.clause == Clause::kHaving ||
                          scope.clause == Clause::kOrderBy ||
                          (scope.clause == Clause::kSelect && scope.block != nullptr &&
                           (scope.is_in_subquery || scope.is_in_window));
  return {.item = sees_items ? find_item(column, scope) : nullptr};
}

// HAVING sees the keys of GROUP BY and the select list, in that order, but no other column.
NameResolver::NameTarget NameResolver::resolve_in_having(const ast::Column& column, Scope& scope) {
  const NamedColumn* found = nullptr;
  for (const GroupKey& key : scope.group_keys) {
    if (key.column == nullptr || !is_column_named(*key.column, column, scope)) continue;
    if (found != nullptr && found != key.column) throw_ambiguous_column(column, scope.clause);
    found = key.column;
  }
  if (found != nullptr) return {.column = found};
  return {.item = find_item(column, scope)};
}

void NameResolver::count_reuse(const Expression& expression) {
  state_.count_nodes(count_tree_nodes(expression));
  state_.max_depth = std::max(state_.max_depth, state_.depth + expression.get_depth());
}

ExpressionPtr NameResolver::use_column(const NamedColumn& column, Scope& scope) {
  count_reuse(*column.expression);
  if (!scope.is_after_grouping()) return column.expression;
  for (const GroupKey& key : scope.group_keys) {
    if (key.rollup_value && key.column == &column) return key.rollup_value;
  }
  if (scope.current_item != nullptr) scope.current_item->plain_columns.push_back(&column);
  const std::optional<Slot> slot = get_slot(*column.expression);
  if (!scope.has_implicit_grouping) return column.expression;
  // A merged derived table's expression must be NULL too when there is no row.
  const ExpressionPtr stored =
      slot ? column.expression
           : state_.compute_into_slot(column.expression, scope.block->computed_before_grouping,
                                      scope.block);
  return std::make_shared<SlotNode>(*get_slot(*stored), stored->type().with_nullable(true));
}

void NameResolver::compute_item_early(SelectItem& item, Scope& scope) {
  QueryBlock& block = *scope.block;
  auto& stage = !scope.is_after_grouping() ? block.computed_before_grouping
                : item.has_window          ? block.computed_before_distinct
                                           : block.computed_before_having;
  item.output.expression = state_.compute_into_slot(item.output.expression, stage, &block);
  item.is_computed_after_grouping = scope.is_after_grouping();
}

ExpressionPtr NameResolver::use_item(SelectItem& item, Scope& scope) {
  const std::string& name = item.output.description.name;
  ExpressionPtr& expression = item.output.expression;
  if (!expression) {
    throw_error(ErrorNumber::kIllegalReference,
                "Reference '{}' not supported (forward reference in item list)", name);
  }
  if (scope.clause == Clause::kGroupBy && (item.has_aggregate || item.has_window)) {
    throw_error(ErrorNumber::kCannotGroupOn, "Can't group on '{}'", name);
  }
  if (scope.is_in_aggregate && (item.has_aggregate || item.has_window)) {
    throw_error(ErrorNumber::kInvalidGroupFunctionUse, "Invalid use of group function");
  }
  if (item.has_window && (scope.clause == Clause::kHaving || scope.is_in_window)) {
    throw_error(ErrorNumber::kWindowFunctionMisplaced,
                "Window function is allowed only in SELECT list and ORDER BY clause");
  }
  // The bound item reads the rollup's keys, which have no value while rows are aggregated.
  if (scope.is_in_aggregate && scope.syntax != nullptr && scope.syntax->has_rollup) {
    const ScopedValue clause(scope.clause, Clause::kSelect);
    return item.column != nullptr ? use_column(*item.column, scope)
                                  : binders_.expressions.bind(*item.syntax, scope);
  }
  if (scope.current_item != nullptr) {
    scope.current_item->has_aggregate |= item.has_aggregate;
    scope.current_item->has_window |= item.has_window;
  }
  // Every use of a volatile item must see the same value, and a subquery should run only once.
  // A merged view has no stages of its own.
  const bool is_volatile = expression->volatility() == Volatility::kPerCall;
  if (is_volatile && scope.clause == Clause::kOrderBy && !scope.is_in_aggregate) {
    // The side effects of the select list keep their order.
    for (SelectItem& other : scope.items) {
      if (other.output.expression->volatility() == Volatility::kPerCall)
        compute_item_early(other, scope);
    }
  } else if (scope.syntax != nullptr &&
             (is_volatile ||
              (expression->kind() == ExpressionKind::kSubquery && scope.is_after_grouping()))) {
    compute_item_early(item, scope);
  } else if (item.is_computed_after_grouping && !scope.is_after_grouping()) {
    throw_not_supported("an aggregate of an alias that HAVING or ORDER BY also reads directly");
  }
  count_reuse(*expression);
  return expression;
}

}  // namespace tenantdb::sql
