#include <algorithm>

#include "sql/binder/binders.h"
#include "sql/parser/parser.h"
#include "sql/parser/printer.h"
#include "sql/planner/analyzer.h"

// UPDATE, DELETE, and what they share with INSERT.
namespace tenantdb::sql {
namespace {

const NamedTable& find_owner(const Relation& relation, const NamedColumn& column) {
  return **std::ranges::find_if(relation.tables, [&](const NamedTable* table) {
    return std::ranges::any_of(table->columns,
                               [&](const NamedColumn& candidate) { return &candidate == &column; });
  });
}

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
  const auto bind_text = [&](const std::string& text) -> ExpressionPtr {
    if (text.empty()) return nullptr;
    if (!relation)
      relation = make_relation(binders_.tables.name_table_columns(reference, first_slot, true));
    const ScopedValue stored_text(state_.text, {.is_stored = true});
    Scope scope{.relation = &*relation, .clause = Clause::kAssignment};
    return binders_.expressions.bind(parse_expression(text, state_.arena), scope);
  };
  for (const ColumnDefinition& column : definition->columns) {
    const bool has_default_expression = column.default_kind == DefaultKind::kExpression;
    target.column_expressions.push_back(bind_text(
        has_default_expression ? column.default_expression : column.generated_expression));
    const bool is_json = column.type.id == TypeId::kJson && column.check_expression.empty();
    if (ExpressionPtr check =
            bind_text(is_json ? "json_valid(" + quote_identifier(column.name) + ")"
                              : column.check_expression)) {
      target.checks.push_back({definition->name + "." + column.name, std::move(check)});
    }
  }
  for (const CheckDefinition& check : definition->checks) {
    target.checks.push_back({check.name, bind_text(check.expression)});
  }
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
    throw_not_supported("DEFAULT() of a column whose default is an expression");
  }
  if (column.default_kind == DefaultKind::kCurrentTimestamp) {
    return factory_.make_call("now",
                              {factory_.make_literal(Value::from_integer(column.type.scale))});
  }
  if (column.is_auto_increment) {
    return factory_.make_literal(get_implicit_default(column.type), column.type);
  }
  if (column.default_kind == DefaultKind::kNone && !column.type.is_nullable) {
    throw_error(ErrorNumber::kNoDefaultForColumn, "Field '{}' doesn't have a default value",
                column.name);
  }
  return factory_.make_literal(column.default_value.get(), column.type);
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

// Compares names only, since a plan does not know which database is the session's.
bool WriteBinder::is_read_elsewhere(std::uint32_t reference) const {
  return std::ranges::count(plan_.tables, plan_.tables[reference].name, &TableReference::name) > 1;
}

ModifyPlan WriteBinder::bind_update(const ast::UpdateStatement& statement) {
  plan_.is_ignore = statement.is_ignore;
  ModifyPlan modify{.block = binders_.selects.create_block("PRIMARY")};
  Scope scope{.block = modify.block.get()};
  const bool reads_columns = statement.where != nullptr || !is_single_table(*statement.tables) ||
                             reads_any_column(statement.assignments);
  const Relation relation = binders_.tables.bind_from(
      *statement.tables, {.scope = scope,
                          .nest = modify.block->join.nest,
                          .lock = state_.default_lock,
                          .access = reads_columns ? kAccessSelect : kAccessUpdate});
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
  binders_.selects.bind_where(statement.where, scope, modify.block->join.nest);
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
      statement.where != nullptr || !statement.targets.empty() || !statement.returning.empty();
  const Relation relation = binders_.tables.bind_from(
      *statement.tables, {.scope = scope,
                          .nest = modify.block->join.nest,
                          .lock = state_.default_lock,
                          .access = reads_columns ? kAccessSelect : kAccessDelete});
  scope.relation = &relation;

  std::vector<const NamedTable*> tables;
  for (const ast::TableName& name : statement.targets) {
    const auto table = std::ranges::find_if(relation.tables, [&](const NamedTable* candidate) {
      return binders_.names.is_table_named(*candidate, name);
    });
    if (table == relation.tables.end()) {
      throw_error(ErrorNumber::kUnknownTableInClause, "Unknown table '{}' in MULTI DELETE",
                  name.name);
    }
    if (std::ranges::count(tables, *table) != 0) {
      throw_error(ErrorNumber::kDuplicateTableAlias, "Not unique table/alias: '{}'", name.name);
    }
    tables.push_back(*table);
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
  binders_.selects.bind_where(statement.where, scope, modify.block->join.nest);
  binders_.selects.bind_order_by(statement.order_by, scope);
  binders_.selects.bind_limit(statement.limit, *modify.block);
  modify.returning = bind_returning(statement.returning, relation);
  finish_modify(modify, scope);
  return modify;
}

void WriteBinder::finish_modify(ModifyPlan& modify, Scope& scope) {
  QueryBlock& block = *scope.block;
  modify.is_buffered =
      block.join.sources.size() > 1 || is_read_elsewhere(modify.targets.front().target.table);
  for (const ModifyPlan::Target& entry : modify.targets) {
    const Source& source =
        *std::ranges::find(block.join.sources, entry.target.first_slot, &Source::first_slot);
    block.outputs.push_back(make_bytes_slot(source.get_row_key_slot()));
    if (!modify.is_buffered) {
      block.outputs.push_back(make_bytes_slot(source.get_stored_row_slot()));
      continue;
    }
    for (const ColumnAssignment& assignment : entry.assignments) {
      block.outputs.push_back(assignment.value ? assignment.value : factory_.make_literal(Value()));
    }
  }
  analyze_block(block, factory_, plan_.state_count);
}

}  // namespace tenantdb::sql
