#include <algorithm>

#include "sql/binder/binders.h"
#include "sql/binder/column_dependencies.h"
#include "sql/expression/call.h"
#include "sql/parser/parser.h"
#include "sql/parser/printer.h"
#include "sql/planner/analyzer.h"

// UPDATE, DELETE, and what they share with INSERT.
namespace tenantdb::sql {
namespace {

void check_updatable(const NamedTable& table, std::string_view statement_name) {
  if (!table.is_updatable) {
    throw_error(ErrorNumber::kNotUpdatable, "The target table {} of the {} is not updatable",
                table.alias, statement_name);
  }
}

ExpressionPtr make_bytes_slot(Slot slot) {
  return std::make_shared<SlotNode>(
      slot, make_string_type(TypeId::kLongText, get_bin_collation(Charset::kBinary)));
}

bool is_single_table(const ast::TableReference& tables) {
  return tables.kind == ast::TableKind::kNamed;
}

}  // namespace

WriteTarget WriteBinder::bind_write_target(std::uint32_t reference, Slot first_slot) {
  const TableDefinitionPtr definition = plan_.tables[reference].definition;
  WriteTarget target{.table = reference,
                     .first_slot = first_slot,
                     .decoder = RowDecoder::for_rows(
                         *definition, std::vector<bool>(definition->columns.size(), true)),
                     .auto_increment_column = definition->find_auto_increment_column()};

  std::optional<Relation> relation;
  const auto bind_text = [&](const std::string& text,
                             bool is_index_expression = false) -> ExpressionPtr {
    if (text.empty()) return nullptr;
    if (!relation)
      relation = make_relation(binders_.tables.name_table_columns(reference, first_slot, true));
    return binders_.table_expressions.bind_table_expression(text, *definition, *relation,
                                                            is_index_expression);
  };
  for (const ColumnDefinition& column : definition->columns) {
    const bool has_default_expression = column.default_kind == DefaultKind::kExpression;
    target.column_expressions.push_back(
        bind_text(has_default_expression ? column.default_expression : column.generated_expression,
                  column.is_index_expression()));
    const std::string json_check = make_json_check(column.name);
    const bool is_json = column.type.id == TypeId::kJson && column.check_expression.empty();
    if (ExpressionPtr check = bind_text(is_json ? json_check : column.check_expression)) {
      target.checks.push_back(
          {definition->name + "." + column.name, std::move(check), /*is_of_view=*/false,
           column.check_expression == json_check ? "" : column.check_expression});
    }
  }
  for (const CheckDefinition& check : definition->checks) {
    target.checks.push_back(
        {check.name, bind_text(check.expression), /*is_of_view=*/false, check.expression});
  }
  for (std::uint32_t column = 0; column < definition->columns.size(); ++column) {
    if (definition->columns[column].default_kind != DefaultKind::kExpression) continue;
    for (const std::uint32_t input :
         list_used_columns(definition->columns[column].default_expression, *definition)) {
      if (input > column &&
          is_constant_expression(definition->columns[input].default_expression, *definition))
        target.early_default_columns.push_back(input);
    }
  }
  target.generated_columns = plan_generated_columns(*definition, target);
  return target;
}

ExpressionPtr WriteBinder::bind_default(const ast::Default& syntax, Scope& scope) {
  if (syntax.column == nullptr || scope.relation == nullptr) {
    throw_error(ErrorNumber::kSyntaxError, "DEFAULT is not allowed here");
  }
  const NamedColumn& named =
      binders_.names.get_column(*syntax.column, *scope.relation, scope.clause);
  if (!named.origin) throw_not_supported("DEFAULT() of a computed column");
  const TableDefinition& definition = *plan_.tables[named.origin->table].definition;
  const ColumnDefinition& column = definition.columns[named.origin->column];
  if (column.default_kind == DefaultKind::kExpression) {
    if (!is_constant_expression(column.default_expression, definition))
      throw_not_supported("DEFAULT() of a column whose default is not a constant");
    return make_function(ExpressionType(column.type),
                         {binders_.table_expressions.bind_table_expression(
                             column.default_expression, definition, {}, false)},
                         [name = column.name](const Arguments& arguments) {
                           return convert_for_assignment(arguments.values[0], arguments.get_type(0),
                                                         arguments.node.type(), {name},
                                                         arguments.context);
                         });
  }
  if (column.default_kind == DefaultKind::kCurrentTimestamp) {
    return factory_.make_call("now",
                              {factory_.make_literal(Value::from_integer(column.type.scale))});
  }
  if (column.lacks_default() && !column.is_auto_increment) {
    throw_error(ErrorNumber::kNoDefaultForColumn, "Field '{}' doesn't have a default value",
                column.name);
  }
  if (column.is_auto_increment ||
      (column.default_kind == DefaultKind::kNone && !column.type.is_nullable)) {
    return factory_.make_literal(get_implicit_default(column.type), ExpressionType(column.type));
  }
  return factory_.make_literal(column.default_value.get(), ExpressionType(column.type));
}

// Returns null for DEFAULT.
ExpressionPtr WriteBinder::bind_assigned_value(const ast::Expression& value, Scope& scope) {
  const auto* keyword = value.try_as<ast::Default>();
  if (keyword != nullptr && keyword->column == nullptr) return nullptr;
  const ScopedValue clause(scope.clause, Clause::kAssignment);
  return binders_.expressions.bind(value, scope);
}

Returning WriteBinder::bind_returning(ast::List<ast::SelectItem> items, const Relation& relation) {
  Scope scope{.relation = &relation};
  binders_.selects.list_items(items, scope);
  binders_.selects.bind_items(scope);
  Returning returning;
  for (const SelectItem& item : scope.items) {
    returning.columns.push_back(item.output.description);
    returning.outputs.push_back(item.output.expression);
  }
  return returning;
}

// Marks the base table `reference` as written, and `table` if that is a view of it.
void WriteBinder::claim_target(const NamedTable& table, std::uint32_t reference,
                               std::uint8_t access) {
  plan_.tables[table.reference].access |= access;
  plan_.tables[reference].access |= access;
  plan_.tables[reference].lock = ReadLock::kExclusive;
}

std::vector<const TableReference*> WriteBinder::list_other_uses(std::uint32_t reference) {
  const TableReference& table = plan_.tables[reference];
  std::vector<const TableReference*> uses;
  for (const TableReference& other : plan_.tables) {
    if (&other == &table || other.name != table.name) continue;
    // The answer then depends on the session's database.
    if (other.database.empty() != table.database.empty()) plan_.is_cacheable = false;
    if (input_.tables.resolve_database(other.database) ==
        input_.tables.resolve_database(table.database))
      uses.push_back(&other);
  }
  return uses;
}

void WriteBinder::check_primary_key_assignments(const ModifyPlan& modify) {
  for (const ModifyPlan::Target& entry : modify.targets) {
    const TableReference& table = plan_.tables[entry.target.table];
    const TableDefinition& definition = *table.definition;
    const auto is_assigned = [&](const KeyPart& part) {
      return std::ranges::count(entry.assignments, part.column_index, &ColumnAssignment::column) !=
             0;
    };
    if (definition.engine != TableEngine::kInnoDb || !definition.has_primary_key() ||
        std::ranges::none_of(definition.indexes.front().parts, is_assigned)) {
      continue;
    }
    const std::vector<const TableReference*> uses = list_other_uses(entry.target.table);
    for (const ModifyPlan::Target& other : modify.targets) {
      if (std::ranges::count(uses, &plan_.tables[other.target.table]) == 0) continue;
      throw_error(
          ErrorNumber::kMultiUpdateKeyConflict,
          "The primary key of table '{}' cannot change while it is updated as both '{}' and '{}'",
          table.name, table.alias, plan_.tables[other.target.table].alias);
    }
  }
}

// A name without a database is an alias, or a table in the session's database.
const NamedTable& WriteBinder::get_delete_target(const ast::TableName& name,
                                                 const Relation& relation) {
  const NamedTable* found = nullptr;
  for (const NamedTable* table : relation.tables) {
    if (table->alias != name.name) continue;
    const auto* named = table->syntax->try_as<ast::NamedTable>();
    if (!table->database || !named->alias.empty()) {
      if (!name.database.empty()) continue;
    } else if (name.database != named->name.database) {
      plan_.is_cacheable = false;  // The answer depends on the session's database.
      const auto resolve_database = [&](std::string_view database) {
        return database.empty() ? input_.tables.get_session_database() : database;
      };
      if (resolve_database(name.database) != resolve_database(named->name.database)) continue;
    }
    if (std::exchange(found, table) != nullptr) {
      throw_error(ErrorNumber::kDuplicateTableAlias, "Not unique table/alias: '{}'", name.name);
    }
  }
  if (found == nullptr) {
    throw_error(ErrorNumber::kUnknownTableInClause, "Unknown table '{}' in MULTI DELETE",
                name.name);
  }
  return *found;
}

void WriteBinder::bind_modify_where(const ast::Expression* condition, Scope& scope) {
  Join& join = scope.block->join;
  if (condition != nullptr && join.sources.size() == 1)
    exclude_invalid_temporal_keys(*condition, scope);
  binders_.selects.bind_where(condition, scope, join.nest);
}

ModifyPlan WriteBinder::bind_update(const ast::UpdateStatement& statement) {
  plan_.is_ignore = statement.is_ignore;
  ModifyPlan modify{.block = binders_.selects.create_block("PRIMARY")};
  Scope scope{.block = modify.block.get()};
  const bool reads_columns =
      statement.where != nullptr || !is_single_table(*statement.tables) ||
      std::ranges::any_of(statement.assignments, reads_any_column, &ast::Assignment::value) ||
      std::ranges::any_of(statement.order_by, reads_any_column, &ast::OrderItem::expression);
  const Relation relation = binders_.tables.bind_from(
      *statement.tables, {.scope = scope,
                          .nest = modify.block->join.nest,
                          .lock = state_.default_lock,
                          .access = reads_columns ? kAccessSelect : kAccessUpdate,
                          .may_be_target = true});
  scope.relation = &relation;

  for (const ast::Assignment& assignment : statement.assignments) {
    const NamedColumn& column =
        binders_.names.get_column(*assignment.column, relation, Clause::kAssignment);
    const NamedTable& table = find_owner(relation, column);
    check_updatable(table, "UPDATE");
    if (!column.origin) {
      throw_error(ErrorNumber::kColumnNotUpdatable, "Column '{}' is not updatable",
                  column.description.name);
    }
    const ColumnOrigin origin = *column.origin;
    auto target =
        std::ranges::find(modify.targets, origin.table,
                          [](const ModifyPlan::Target& entry) { return entry.target.table; });
    if (target == modify.targets.end()) {
      claim_target(table, origin.table, kAccessUpdate);
      target = modify.targets.insert(target, {bind_write_target(origin.table, origin.first_slot)});
      if (table.has_check_option && !std::has_single_bit(table.sources)) {
        throw_not_supported("UPDATE of a join view WITH CHECK OPTION");
      }
      std::ranges::copy(table.checks, std::back_inserter(target->target.checks));
    }
    target->assignments.push_back({origin.column, bind_assigned_value(*assignment.value, scope)});
  }
  check_primary_key_assignments(modify);
  bind_modify_where(statement.where, scope);
  binders_.selects.bind_order_by(statement.order_by, scope);
  binders_.selects.bind_limit(statement.limit, *modify.block);
  finish_modify(modify, scope);
  return modify;
}

ModifyPlan WriteBinder::bind_delete(const ast::DeleteStatement& statement) {
  plan_.is_ignore = statement.is_ignore;
  ModifyPlan modify{.is_delete = true, .block = binders_.selects.create_block("PRIMARY")};
  Scope scope{.block = modify.block.get()};
  const bool reads_columns =
      statement.where != nullptr || !statement.targets.empty() || !statement.returning.empty() ||
      std::ranges::any_of(statement.order_by, reads_any_column, &ast::OrderItem::expression);
  const Relation relation = binders_.tables.bind_from(
      *statement.tables, {.scope = scope,
                          .nest = modify.block->join.nest,
                          .lock = state_.default_lock,
                          .access = reads_columns ? kAccessSelect : kAccessDelete,
                          .may_be_target = true});
  scope.relation = &relation;

  std::vector<const NamedTable*> tables;
  for (const ast::TableName& name : statement.targets) {
    const NamedTable* table = &get_delete_target(name, relation);
    if (std::ranges::count(tables, table) != 0) {
      throw_error(ErrorNumber::kDuplicateTableAlias, "Not unique table/alias: '{}'", name.name);
    }
    tables.push_back(table);
  }
  for (const NamedTable* table : statement.targets.empty() ? relation.tables : tables) {
    check_updatable(*table, "DELETE");
    if (!std::has_single_bit(table->sources)) {
      throw_error(ErrorNumber::kCannotDeleteFromJoinView, "Can not delete from join view '{}'",
                  table->alias);
    }
    const Source& source = modify.block->join.sources[std::countr_zero(table->sources)];
    claim_target(*table, source.table, kAccessDelete);
    modify.targets.push_back({bind_write_target(source.table, source.first_slot)});
  }
  bind_modify_where(statement.where, scope);
  binders_.selects.bind_order_by(statement.order_by, scope);
  binders_.selects.bind_limit(statement.limit, *modify.block);
  modify.returning = bind_returning(statement.returning, relation);
  finish_modify(modify, scope);
  return modify;
}

void WriteBinder::finish_modify(ModifyPlan& modify, Scope& scope) {
  QueryBlock& block = *scope.block;
  const auto other_uses = list_other_uses(modify.targets.front().target.table);
  modify.is_buffered = block.join.sources.size() > 1 || !other_uses.empty();
  // MariaDB runs an UPDATE whose subquery reads the target directly as a multi-table one.
  modify.has_sequential_assignments =
      block.join.sources.size() == 1 &&
      std::ranges::all_of(other_uses, &TableReference::is_in_materialized_table);
  SlotList assignment_slots;
  for (const ModifyPlan::Target& entry : modify.targets) {
    const Source& source =
        *std::ranges::find(block.join.sources, entry.target.first_slot, &Source::first_slot);
    block.outputs.push_back(make_bytes_slot(source.get_row_key_slot()));
    if (!modify.is_buffered) {
      block.outputs.push_back(make_bytes_slot(source.get_stored_row_slot()));
      continue;
    }
    for (const ColumnAssignment& assignment : entry.assignments) {
      if (assignment.value)
        visit_slots(*assignment.value, [&](Slot slot) { assignment_slots.push_back(slot); });
    }
  }
  sort_and_deduplicate(assignment_slots);
  for (const Slot slot : assignment_slots)
    block.outputs.push_back(std::make_shared<SlotNode>(slot, ExpressionType()));
  block.join.is_modified = true;
  analyze_block(block, factory_, plan_);
}

}  // namespace tenantdb::sql
