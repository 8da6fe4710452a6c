#include <algorithm>

#include "sql/binder/binders.h"
#include "sql/binder/column_dependencies.h"

namespace tenantdb::sql {
namespace {

[[noreturn]] void throw_column_count_mismatch(std::size_t row_number) {
  throw_error(ErrorNumber::kColumnCountMismatch, "Column count doesn't match value count at row {}",
              row_number);
}

std::uint32_t get_stored_column(const NamedColumn& column) {
  if (!column.origin) {
    throw_error(ErrorNumber::kNotInsertable,
                "The computed column '{}' of view '{}' is not insertable-into",
                column.description.name, column.description.table);
  }
  return column.origin->column;
}

void list_omitted_columns(const TableDefinition& definition, InsertPlan& insert) {
  std::vector<bool> is_listed(definition.columns.size());
  for (const std::uint32_t column : insert.columns) is_listed[column] = true;
  for (std::uint32_t column = 0; column < is_listed.size(); ++column) {
    if (!is_listed[column] && !definition.columns[column].is_generated()) {
      insert.omitted_columns.push_back(column);
    }
  }
}

// Presets the constant default expressions that a listed value reads before they are assigned.
void add_early_defaults(const TableDefinition& definition, InsertPlan& insert) {
  if (std::ranges::count(definition.columns, DefaultKind::kExpression,
                         &ColumnDefinition::default_kind) == 0)
    return;
  WriteTarget& target = insert.target;
  std::set<std::uint32_t> inputs;
  // A null `value` is the keyword DEFAULT. The columns before `position` are already assigned.
  const auto add_inputs = [&](std::size_t position, const ExpressionPtr& value) {
    const std::uint32_t column = insert.columns[position];
    const ExpressionPtr& expression = value ? value : target.column_expressions[column];
    if (!expression || definition.columns[column].is_generated()) return;
    visit_slots(*expression, [&](Slot slot) {
      const std::uint32_t input = slot - target.first_slot;
      if (input < definition.columns.size() &&
          std::ranges::count(std::span(insert.columns).first(position), input) == 0)
        inputs.insert(input);
    });
  };
  for (std::size_t index = 0; index < insert.cells.size(); ++index) {
    const InsertPlan::Cell& cell = insert.cells[index];
    if (cell.expression || cell.is_default)
      add_inputs(index % insert.columns.size(), cell.expression);
  }
  if (insert.file) {
    std::size_t position = insert.columns.size() - insert.file->assignments.size();
    for (const ColumnAssignment& assignment : insert.file->assignments)
      add_inputs(position++, assignment.value);
  }
  for (const std::uint32_t input : inputs) {
    if (has_preset_default_expression(definition.columns[input], definition))
      target.early_default_columns.push_back(input);
  }
}

}  // namespace

InsertPlan InsertBinder::bind_insert(const ast::InsertStatement& statement) {
  plan_.is_ignore = statement.is_ignore;
  InsertPlan insert{.is_replace = statement.is_replace};
  const Relation relation = make_relation(bind_insert_table(statement, insert));
  if (statement.file != nullptr) {
    bind_local_file(*statement.file, relation, insert);
    add_early_defaults(*plan_.tables[insert.target.table].definition, insert);
    return insert;
  }
  bind_insert_columns(statement, relation, insert);
  if (statement.query != nullptr) {
    bind_insert_query(statement, relation, insert);
  } else {
    bind_insert_rows(statement, relation, insert);
    add_early_defaults(*plan_.tables[insert.target.table].definition, insert);
    for (const TableReference* use : binders_.writes.list_other_uses(insert.target.table)) {
      (use->alias == use->name ? insert.reads_target : insert.reads_aliased_target) =
          insert.row_count > 1;
    }
    bind_on_duplicate_key(statement, relation, relation, insert);
  }
  insert.returning = binders_.writes.bind_returning(statement.returning, relation);
  if (!statement.returning.empty()) {
    SlotList read_slots;
    for (const ExpressionPtr& output : insert.returning.outputs)
      visit_slots(*output, [&](Slot slot) { read_slots.push_back(slot); });
    insert.target.generated_columns = plan_generated_columns(
        *plan_.tables[insert.target.table].definition, insert.target, read_slots);
  }
  return insert;
}

const NamedTable& InsertBinder::bind_insert_table(const ast::InsertStatement& statement,
                                                  InsertPlan& insert) {
  const bool reads_columns = !statement.returning.empty() || !statement.on_duplicate_key.empty();
  const auto access =
      static_cast<std::uint8_t>(kAccessInsert | (statement.is_replace ? kAccessDelete : 0) |
                                (statement.on_duplicate_key.empty() ? 0 : kAccessUpdate) |
                                (reads_columns ? kAccessSelect : 0));
  // A view is bound as in FROM, into a block that never runs, to map its columns to a base table.
  QueryBlock block;
  Scope scope{.block = &block};
  ast::NamedTable name;
  name.name = statement.table;
  const NamedTable& table = binders_.tables.bind_named_table(name, {.scope = scope,
                                                                    .nest = block.join.nest,
                                                                    .lock = state_.default_lock,
                                                                    .access = access,
                                                                    .may_be_target = true});
  if (!table.is_updatable || block.join.sources.size() != 1) {
    throw_error(ErrorNumber::kNotInsertable,
                "The target table {} of the INSERT is not insertable-into", table.alias);
  }
  const Source& source = block.join.sources.front();
  std::replace(state_.slot_owners.begin(), state_.slot_owners.end(),
               static_cast<const QueryBlock*>(&block), static_cast<const QueryBlock*>(nullptr));
  binders_.writes.claim_target(table, source.table, access);
  insert.target = binders_.writes.bind_write_target(source.table, source.first_slot);
  std::ranges::copy(table.checks, std::back_inserter(insert.target.checks));
  insert.hides_generated_id = std::ranges::none_of(table.columns, [&](const NamedColumn& column) {
    return column.origin && column.origin->column == insert.target.auto_increment_column;
  });
  return table;
}

void InsertBinder::bind_insert_columns(const ast::InsertStatement& statement,
                                       const Relation& relation, InsertPlan& insert) {
  const TableDefinition& definition = *plan_.tables[insert.target.table].definition;
  std::vector<bool> is_listed(definition.columns.size());
  const auto add = [&](const NamedColumn& column) {
    if (is_listed[get_stored_column(column)]) {
      throw_error(ErrorNumber::kColumnSpecifiedTwice, "Column '{}' specified twice",
                  column.description.name);
    }
    is_listed[get_stored_column(column)] = true;
    insert.columns.push_back(get_stored_column(column));
  };
  for (const ast::Column* name : statement.columns)
    add(binders_.names.get_column(*name, relation, Clause::kInsert));
  if (statement.columns.empty() &&
      (statement.query != nullptr || !statement.rows.front().empty())) {
    for (const NamedColumn* column : relation.columns) {
      if (!column->is_invisible) add(*column);
    }
  }
  list_omitted_columns(definition, insert);
}

void InsertBinder::bind_local_file(const ast::LocalFile& syntax, const Relation& relation,
                                   InsertPlan& insert) {
  const Collation& collation = syntax.character_set.empty()
                                   ? context_.host.get_database_collation()
                                   : get_default_collation(get_charset(syntax.character_set));
  InsertPlan::File& file = insert.file.emplace(
      InsertPlan::File{syntax.format, make_string_type(TypeId::kLongText, collation)});
  const auto add_column = [&](const NamedColumn& column) {
    return insert.columns.emplace_back(get_stored_column(column));
  };
  for (const NamedColumn* column : relation.columns) {
    if (syntax.fields.empty() && !column->is_invisible)
      file.fields.push_back({add_column(*column)});
  }
  for (const ast::Expression* field : syntax.fields) {
    if (const auto* name = field->try_as<ast::Column>()) {
      file.fields.push_back(
          {add_column(binders_.names.get_column(*name, relation, Clause::kInsert))});
    } else {
      file.fields.push_back({.variable = field->as<ast::UserVariable>().name});
    }
  }
  const ScopedValue current_file(state_.file, &file);
  Scope scope{.relation = &relation};
  for (const ast::Assignment& assignment : syntax.assignments) {
    file.assignments.push_back(
        {add_column(binders_.names.get_column(*assignment.column, relation, Clause::kAssignment)),
         binders_.writes.bind_assigned_value(*assignment.value, scope)});
  }
  list_omitted_columns(*plan_.tables[insert.target.table].definition, insert);
}

void InsertBinder::bind_insert_rows(const ast::InsertStatement& statement, const Relation& relation,
                                    InsertPlan& insert) {
  insert.integer_constant_type = binders_.constants.make_general_type(Value::from_integer(0));
  insert.string_constant_type = binders_.constants.make_general_type(Value::from_string(""));
  Scope scope{.relation = &relation, .clause = Clause::kInsert};
  insert.cells.reserve(statement.rows.size() * statement.rows.front().size());
  for (const ast::ExpressionList row : statement.rows) {
    ++insert.row_count;
    if (row.size() != insert.columns.size()) throw_column_count_mismatch(insert.row_count);
    for (const ast::Expression* value : row) {
      insert.cells.push_back(bind_insert_cell(*value, scope));
    }
  }
}

InsertPlan::Cell InsertBinder::bind_insert_cell(const ast::Expression& value, Scope& scope) {
  if (const auto* literal = value.try_as<ast::Literal>()) {
    if (literal->type == ast::LiteralType::kNull) return {};
    if (!input_.literals && literal->type == ast::LiteralType::kString &&
        literal->character_set.empty() &&
        context_.client_charset == context_.typing.connection_collation->charset) {
      return {.constant = Value::from_string(literal->value)};
    }
    if (!input_.literals && literal->type == ast::LiteralType::kInteger) {
      const Value number = parse_numeric_literal(literal->value, state_.arena);
      if (number.kind() == ValueKind::kInteger) return {.constant = number};
    }
  }
  ExpressionPtr expression = binders_.writes.bind_assigned_value(value, scope);
  const bool is_default = !expression;
  return {.expression = std::move(expression), .is_default = is_default};
}

void InsertBinder::bind_insert_query(const ast::InsertStatement& statement,
                                     const Relation& relation, InsertPlan& insert) {
  bool has_bound_update = false;
  // ON DUPLICATE KEY UPDATE may read the columns of a plain SELECT, which then yields them too.
  const auto bind_update = [&](Scope& scope) {
    QueryBlock& block = *scope.block;
    if (block.is_grouped || statement.query->kind == ast::QueryKind::kNested) return;
    Relation visible = relation;
    visible.append(*scope.relation);
    bind_on_duplicate_key(statement, relation, visible, insert);
    has_bound_update = true;
    for (const ColumnAssignment& assignment : insert.on_duplicate_key) {
      if (!assignment.value) continue;
      visit_slots(*assignment.value, [&](Slot slot) {
        if (state_.slot_owners[slot] == &block) insert.carried_slots.push_back(slot);
      });
    }
    sort_and_deduplicate(insert.carried_slots);
    for (const Slot slot : insert.carried_slots) {
      block.outputs.push_back(std::make_shared<SlotNode>(slot, ExpressionType()));
    }
  };
  insert.query = binders_.queries.bind_query(*statement.query, nullptr, "PRIMARY", bind_update);
  SelectBinder::use_exact_outputs(*insert.query);
  if (insert.query->columns.size() != insert.columns.size()) throw_column_count_mismatch(1);
  if (!has_bound_update) bind_on_duplicate_key(statement, relation, relation, insert);

  // One cursor does not see later writes, so a plain copy within a table needs no buffer.
  const bool is_plain_copy = plan_.tables.size() == 2 && plan_.blocks.size() == 1 &&
                             plan_.blocks.front() == insert.query &&
                             plan_.blocks.front()->join.sources.size() == 1 && !insert.is_replace &&
                             insert.on_duplicate_key.empty() &&
                             plan_.blocks.front()->join.nest.conditions.empty();
  insert.reads_target =
      !binders_.writes.list_other_uses(insert.target.table).empty() && !is_plain_copy;
}

void InsertBinder::bind_on_duplicate_key(const ast::InsertStatement& statement,
                                         const Relation& target, const Relation& visible,
                                         InsertPlan& insert) {
  if (statement.on_duplicate_key.empty()) return;
  insert.first_inserted_slot =
      state_.allocate_slots(plan_.tables[insert.target.table].definition->columns.size(), nullptr);
  const ScopedValue current_insert(insert_, &insert);
  const ScopedValue current_relation(insert_relation_, &target);
  Scope scope{.relation = &visible};
  for (const ast::Assignment& assignment : statement.on_duplicate_key) {
    const NamedColumn& column =
        binders_.names.get_column(*assignment.column, target, Clause::kAssignment);
    insert.on_duplicate_key.push_back(
        {get_stored_column(column), binders_.writes.bind_assigned_value(*assignment.value, scope)});
  }
}

// VALUES(column), which is NULL outside ON DUPLICATE KEY UPDATE.
ExpressionPtr InsertBinder::bind_inserted_value(const ast::Expression& argument) {
  const auto* name = argument.try_as<ast::Column>();
  if (name == nullptr) throw_error(ErrorNumber::kSyntaxError, "VALUES() needs a column name");
  if (insert_ == nullptr) return factory_.make_literal(Value());
  const NamedColumn& column =
      binders_.names.get_column(*name, *insert_relation_, Clause::kAssignment);
  return std::make_shared<SlotNode>(insert_->first_inserted_slot + get_stored_column(column),
                                    column.description.type);
}

}  // namespace tenantdb::sql
