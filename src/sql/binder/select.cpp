#include <algorithm>
#include <charconv>

#include "sql/binder/binders.h"
#include "sql/planner/analyzer.h"
#include "sql/types/ascii.h"

namespace tenantdb::sql {
namespace {

constexpr std::size_t kMaxColumnCount = 4096;
constexpr std::size_t kMaxItemNameLength = 255;

bool has_aggregate(const ast::Select& select) {
  const auto contains = [](const ast::Expression* expression) {
    return expression != nullptr && contains_node(*expression, is_aggregate_call);
  };
  return std::ranges::any_of(select.items, contains, &ast::SelectItem::expression) ||
         contains(select.having) ||
         std::ranges::any_of(select.order_by, contains, &ast::OrderItem::expression);
}

bool is_group_key(const Scope& scope, const NamedColumn* column) {
  return std::ranges::count(scope.group_keys, column, &GroupKey::column) != 0;
}

}  // namespace

std::shared_ptr<QueryBlock> SelectBinder::create_block(std::string_view role) {
  auto block = std::make_shared<QueryBlock>();
  block->role = role;
  block->join.state = state_.allocate_state();
  plan_.blocks.push_back(block);
  return block;
}

std::shared_ptr<QueryBlock> SelectBinder::bind_select(const ast::Select& select, Scope* outer,
                                                      std::string_view role,
                                                      BlockHook before_analysis) {
  const auto block = create_block(role);
  block->is_distinct = select.is_distinct;
  block->calculates_found_rows = select.calculates_found_rows;
  block->join.is_straight = select.is_straight_join;
  Scope scope{.parent = outer,
              .block = block.get(),
              .syntax = &select,
              .has_implicit_grouping = select.group_by.empty() && has_aggregate(select)};
  Relation relation;
  if (select.from != nullptr)
    relation = binders_.tables.bind_from(*select.from, make_join_context(select, scope));
  scope.relation = &relation;

  list_items(select.items, scope);
  // The items of a rollup read its keys, whereas plain keys may read the items.
  if (select.has_rollup) bind_group_by(select, scope);
  bind_items(scope);
  bind_where(select.where, scope, block->join.nest);
  if (!select.has_rollup) bind_group_by(select, scope);
  if (select.having != nullptr) {
    const ScopedValue pins_literals(state_.pins_literals,
                                    state_.pins_literals || select.has_rollup);
    block->having = binders_.expressions.bind_clause(*select.having, scope, Clause::kHaving);
  }
  bind_order_by(select.order_by, scope);
  bind_limit(select.limit, *block);
  if (block->is_grouped && context_.typing.sql_mode.has(SqlMode::kOnlyFullGroupBy)) {
    check_full_grouping(scope);
  }
  set_outputs(scope);
  before_analysis(scope);
  analyze_block(*block, factory_, plan_);
  return block;
}

JoinContext SelectBinder::make_join_context(const ast::Select& select, Scope& scope) const {
  JoinContext join{.scope = scope, .nest = scope.block->join.nest, .lock = state_.default_lock};
  const ast::LockClause& clause = select.lock;
  if (clause.mode == ast::RowLock::kNone) return join;
  if (clause.timeout_seconds.value_or(0) != 0) plan_.lock_timeout_seconds = clause.timeout_seconds;
  join.lock = clause.mode == ast::RowLock::kShared ? ReadLock::kShared : ReadLock::kExclusive;
  join.wait = clause.skips_locked_rows       ? txn::LockWait::kSkipLocked
              : clause.timeout_seconds == 0U ? txn::LockWait::kNoWait
                                             : txn::LockWait::kWait;
  return join;
}

// Names the items and expands stars, without binding any expression.
void SelectBinder::list_items(ast::List<ast::SelectItem> items, Scope& scope) {
  for (const ast::SelectItem& syntax : items) {
    if (const auto* star = syntax.expression->try_as<ast::Star>()) {
      expand_star(*star, scope);
    } else {
      SelectItem& item = scope.items.emplace_back(SelectItem{.syntax = syntax.expression});
      if (const auto* name = syntax.expression->try_as<ast::Column>()) {
        item.column = binders_.names.find_column(*name, *scope.relation, Clause::kSelect);
      }
      if (item.column != nullptr) {
        item.output.description = item.column->description;
        item.output.origin = item.column->origin;
        binders_.names.record_column(syntax.expression->as<ast::Column>(), *item.column,
                                     *scope.relation);
      }
      // As in MariaDB, a merged column keeps its own spelling, except in a new view.
      if (syntax.alias) {
        item.output.description.name =
            get_prefix(*syntax.alias, kMaxItemNameLength, Charset::kUtf8mb4);
      } else if (item.column == nullptr || !item.column->is_merged ||
                 state_.get_resolved_names() != nullptr) {
        item.output.description.name = make_item_name(*syntax.expression);
      }
      if (ResolvedNames* names = state_.get_resolved_names())
        names->item_names[syntax.expression] = item.output.description.name;
    }
    if (scope.items.size() > kMaxColumnCount) {
      throw_error(ErrorNumber::kTooManyColumns, "Too many columns");
    }
  }
}

void SelectBinder::expand_star(const ast::Star& star, Scope& scope) {
  ResolvedNames* names = star.text.empty() ? nullptr : state_.get_resolved_names();
  if (names != nullptr) names->stars[&star].clear();  // A common table is bound at each use.
  const auto add = [&](const NamedColumn& column) {
    if (column.is_invisible) return;
    if (names != nullptr)
      names->stars[&star].push_back(binders_.names.qualify_column(column, *scope.relation));
    scope.items.push_back(
        {.output = {column.description, nullptr, column.origin}, .column = &column});
  };
  const Relation& relation = *scope.relation;
  if (star.table.name.empty()) {
    if (relation.tables.empty()) throw_error(ErrorNumber::kNoTablesUsed, "No tables used");
    for (const NamedColumn* column : relation.columns) add(*column);
    return;
  }
  const std::size_t previous_count = scope.items.size();
  for (const NamedTable* table : relation.tables) {
    if (binders_.names.is_table_named(*table, star.table))
      std::ranges::for_each(table->columns, add);
  }
  if (scope.items.size() == previous_count) {
    throw_error(ErrorNumber::kUnknownTable, "Unknown table '{}'", star.table.name);
  }
}

std::string SelectBinder::make_item_name(const ast::Expression& expression) {
  if (const auto* column = expression.try_as<ast::Column>()) return std::string(column->name);
  std::string_view text = expression.text;
  const std::string_view qualifier = input_.tables.get_qualifier();
  if (!qualifier.empty() && text.find(qualifier) != text.npos) plan_.is_cacheable = false;
  if (const auto* literal = expression.try_as<ast::Literal>()) {
    if (literal->type == ast::LiteralType::kNull) return "NULL";
    if (literal->type == ast::LiteralType::kBoolean)
      return literal->value == "1" ? "TRUE" : "FALSE";
    if (literal->type <= ast::LiteralType::kString) text = ascii::skip_spaces(literal->value);
  }
  const std::string name =
      binders_.constants.convert_to_utf8(text.substr(0, 4 * kMaxItemNameLength));
  return std::string(get_prefix(name, kMaxItemNameLength, Charset::kUtf8mb3));
}

void SelectBinder::bind_items(Scope& scope) {
  for (SelectItem& item : scope.items) bind_item(item, scope);
}

void SelectBinder::bind_item(SelectItem& item, Scope& scope) {
  if (item.output.expression) return;  // An earlier item's window has named it.
  const ScopedValue pins_literals(state_.pins_literals, true);
  const ScopedValue clause(scope.clause, Clause::kSelect);
  const ScopedValue in_window(scope.is_in_window, false);
  const ScopedValue current_item(scope.current_item, &item);
  item.exact_value = item.column != nullptr ? binders_.names.use_column(*item.column, scope)
                                            : binders_.expressions.bind(*item.syntax, scope);
  // Of several rollup keys on one column, an item follows the one that names it.
  const auto key = std::ranges::find(scope.group_keys, &item, &GroupKey::item);
  if (key != scope.group_keys.end() && key->rollup_value) item.exact_value = key->rollup_value;
  item.output.expression = factory_.make_result(item.exact_value);
  item.output.description.type = item.output.expression->type();
}

std::optional<std::size_t> SelectBinder::find_position(const ast::Expression& key,
                                                       std::size_t count, Clause clause) {
  const auto* literal = key.try_as<ast::Literal>();
  const auto* parameter = key.try_as<ast::Parameter>();
  std::size_t position = 0;
  if (literal != nullptr && literal->type == ast::LiteralType::kInteger) {
    std::from_chars(literal->value.data(), literal->value.data() + literal->value.size(), position);
  } else if (literal != nullptr && literal->type == ast::LiteralType::kBoolean &&
             literal->value == "1" && !state_.text.is_stored) {
    // A view stores the position, so TRUE in stored text is a constant.
    position = 1;
    if (ResolvedNames* names = state_.get_resolved_names()) names->key_positions[&key] = position;
  } else if (parameter != nullptr && parameter->index < input_.parameters.size() &&
             input_.parameters[parameter->index].is_integral()) {
    plan_.parameters[parameter->index].is_pinned = true;
    position = input_.parameters[parameter->index].as_unsigned();
  } else {
    return std::nullopt;
  }
  if (position == 0 || position > count) {
    throw_error(ErrorNumber::kUnknownColumn, "Unknown column '{}' in '{}'", key.text,
                get_clause_name(clause));
  }
  return position - 1;
}

// The select item that a key of GROUP BY or ORDER BY stands for, if any.
SelectItem* SelectBinder::find_key_item(const ast::Expression& key, Scope& scope) {
  if (const auto index = find_position(key, scope.items.size(), scope.clause))
    return &scope.items[*index];
  ResolvedNames* names = state_.get_resolved_names();
  if (const auto* name = key.try_as<ast::Column>()) {
    if (!name->table.name.empty()) return nullptr;
    SelectItem* item = binders_.names.find_item(*name, scope);
    const bool is_alias =
        item != nullptr &&
        (item->column == nullptr || !are_names_equal(item->column->description.name, name->name));
    // GROUP BY prefers an unambiguous column of FROM to an alias; ORDER BY does not.
    if (item == nullptr || (is_alias && scope.clause == Clause::kGroupBy &&
                            binders_.names.names_one_column(*name, scope))) {
      return nullptr;
    }
    if (item->column != nullptr && !(is_alias && scope.clause == Clause::kGroupBy)) {
      binders_.names.record_column(*name, *item->column, *scope.relation);
    } else if (names != nullptr && scope.clause == Clause::kGroupBy) {
      names->key_positions[name] = static_cast<std::size_t>(item - scope.items.data()) + 1;
    } else if (names != nullptr) {
      names->columns[name] = {.name = item->output.description.name};
    }
    return item;
  }
  const auto item = std::ranges::find_if(scope.items, [&](const SelectItem& candidate) {
    return candidate.syntax != nullptr && candidate.syntax->text == key.text &&
           key.text.find('?') == std::string_view::npos;
  });
  if (item == scope.items.end()) return nullptr;
  if (names != nullptr) names->repeated_expressions[&key] = item->syntax;
  return &*item;
}

void SelectBinder::bind_group_by(const ast::Select& select, Scope& scope) {
  const ScopedValue pins_literals(state_.pins_literals, true);
  const ScopedValue clause(scope.clause, Clause::kGroupBy);
  QueryBlock& block = *scope.block;
  for (const ast::OrderItem& syntax : select.group_by) {
    GroupKey key{.syntax = syntax.expression};
    SelectItem* item = find_key_item(*syntax.expression, scope);
    if (item != nullptr) {
      key = {.syntax = item->syntax, .column = item->column, .item = item};
    } else if (const auto* name = syntax.expression->try_as<ast::Column>()) {
      key.column = binders_.names.find_column(*name, *scope.relation, Clause::kGroupBy);
      if (key.column != nullptr) binders_.names.record_column(*name, *key.column, *scope.relation);
    }
    ExpressionPtr value = item != nullptr && !select.has_rollup
                              ? binders_.names.use_item(*item, scope)
                          : key.column != nullptr ? binders_.names.use_column(*key.column, scope)
                                                  : binders_.expressions.bind(*key.syntax, scope);
    value = factory_.make_result(std::move(value));
    if (select.has_rollup) {
      block.rollup_slots.push_back(state_.allocate_slots(1, &block));
      key.rollup_value =
          std::make_shared<SlotNode>(block.rollup_slots.back(), value->type().with_nullable(true));
    }
    block.is_grouped = true;
    block.group_by.push_back({std::move(value), syntax.is_descending});
    scope.group_keys.push_back(std::move(key));
  }
}

void SelectBinder::check_full_grouping(const Scope& scope) const {
  for (const SelectItem& item : scope.items) {
    if (item.syntax != nullptr && std::ranges::any_of(scope.group_keys, [&](const GroupKey& key) {
          return key.column == nullptr && is_same_syntax(*key.syntax, *item.syntax);
        })) {
      continue;
    }
    for (const NamedColumn* column : item.plain_columns) {
      if (scope.group_keys.empty()) {
        throw_error(ErrorNumber::kMixOfGroupFunctionsAndColumns,
                    "Mixing of GROUP columns (MIN(),MAX(),COUNT(),...) with no GROUP columns is "
                    "illegal if there is no GROUP BY clause");
      }
      if (!is_group_key(scope, column)) {
        throw_error(ErrorNumber::kColumnNotInGroupBy, "'{}.{}' isn't in GROUP BY",
                    column->description.table, column->description.name);
      }
    }
  }
}

void SelectBinder::bind_where(const ast::Expression* condition, Scope& scope, JoinNest& nest) {
  if (condition == nullptr) return;
  add_conditions(nest, binders_.expressions.bind_clause(*condition, scope, Clause::kWhere));
  add_collated_equalities(*condition, scope, nest);
}

void SelectBinder::bind_order_by(ast::List<ast::OrderItem> order_by, Scope& scope) {
  const ScopedValue pins_literals(state_.pins_literals, true);
  const ScopedValue clause(scope.clause, Clause::kOrderBy);
  for (const ast::OrderItem& syntax : order_by) {
    SelectItem* item = find_key_item(*syntax.expression, scope);
    const ExpressionPtr key = item != nullptr
                                  ? binders_.names.use_item(*item, scope)
                                  : binders_.expressions.bind(*syntax.expression, scope);
    if (!key->is_statement_constant()) {
      scope.block->order_by.push_back({factory_.make_result(key), syntax.is_descending});
    }
  }
}

void SelectBinder::bind_limit(const ast::Limit& limit, QueryBlock& block) {
  Scope scope;
  if (limit.row_count != nullptr) block.limit = binders_.expressions.bind(*limit.row_count, scope);
  if (limit.offset != nullptr) block.offset = binders_.expressions.bind(*limit.offset, scope);
}

void SelectBinder::use_exact_outputs(Query& query) {
  if (query.kind != Query::Kind::kBlock) return;
  auto& block = static_cast<QueryBlock&>(query);
  // MariaDB passes the rows of other blocks through a temporary table, which rounds them.
  if ((block.group_by.empty() || !block.rollup_slots.empty()) && block.windows.empty()) {
    std::ranges::copy(block.exact_outputs, block.outputs.begin());
  }
}

void SelectBinder::set_outputs(Scope& scope) {
  QueryBlock& block = *scope.block;
  for (SelectItem& item : scope.items) {
    ExpressionPtr output = item.output.expression;
    if (block.is_distinct && !get_slot(*output)) {
      output = state_.compute_into_slot(std::move(output), block.computed_before_distinct, &block);
    }
    // MariaDB's ROLLUP copies, and so rounds, an item that reads neither an aggregate nor a key.
    const bool is_copied =
        !block.rollup_slots.empty() && !item.has_aggregate && !reads_rollup_key(*output, block);
    block.exact_outputs.push_back(is_copied || get_slot(*output) ? output : item.exact_value);
    block.outputs.push_back(std::move(output));
    block.columns.push_back(item.output.description);
  }
  if (block.is_distinct) block.distinct_keys = block.outputs;
}

}  // namespace tenantdb::sql
