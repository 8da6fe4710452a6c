#include <algorithm>

#include "sql/binder/binders.h"
#include "sql/planner/analyzer.h"

namespace tenantdb::sql {
namespace {

IndexHints resolve_hints(ast::List<ast::IndexHint> hints, const TableReference& table) {
  using Hint = ast::IndexHint;
  const TableDefinition& definition = *table.definition;
  const auto resolve = [&](bool is_for_search) {
    std::vector<bool> is_listed(definition.indexes.size());
    std::vector<bool> is_ignored(definition.indexes.size());
    bool has_list = false;
    for (const Hint& hint : hints) {
      const bool applies =
          hint.scope == Hint::Scope::kAll || (hint.scope == Hint::Scope::kJoin) == is_for_search;
      has_list |= applies && hint.type != Hint::Type::kIgnore;
      for (const std::string_view name : hint.index_names) {
        const std::optional<std::uint32_t> index = definition.find_index(name);
        if (!index) {
          throw_error(ErrorNumber::kNoSuchKey, "Key '{}' doesn't exist in table '{}'", name,
                      table.alias);
        }
        if (applies) (hint.type == Hint::Type::kIgnore ? is_ignored : is_listed)[*index] = true;
      }
    }
    for (std::size_t index = 0; index < is_listed.size(); ++index) {
      is_listed[index] = (is_listed[index] || !has_list) && !is_ignored[index];
    }
    return is_listed;
  };
  return {resolve(true), resolve(false),
          std::ranges::count(hints, Hint::Type::kForce, &Hint::type) != 0};
}

ResultColumn describe_column(const TableReference& table, std::uint32_t column_index) {
  const TableDefinition& definition = *table.definition;
  const ColumnDefinition& column = definition.columns[column_index];
  ResultColumn description{.name = column.name,
                           .type = ExpressionType(column.type),
                           .database = table.database,
                           .table = table.alias,
                           .original_table = table.name,
                           .original_name = column.name,
                           .is_in_default_database = table.database.empty(),
                           .is_auto_increment = column.is_auto_increment,
                           .has_no_default = column.lacks_default() && !column.is_auto_increment};
  description.type.traits.has_json_check = column.has_json_check();
  for (const IndexDefinition& index : definition.indexes) {
    if (index.kind == IndexKind::kPrimary) {
      description.is_primary_key =
          std::ranges::count(index.parts, column_index, &KeyPart::column_index) != 0;
    } else if (index.parts.front().column_index == column_index) {
      const bool is_unique = index.is_unique() && index.parts.size() == 1;
      (is_unique ? description.is_unique_key : description.is_multiple_key) = true;
    }
  }
  description.type.traits.is_indexed =
      (column.type.id == TypeId::kBit || column.type.id == TypeId::kDecimal ||
       column.type.is_temporal()) &&
      std::ranges::any_of(definition.indexes, [&](const IndexDefinition& index) {
        return std::ranges::count(index.parts, column_index, &KeyPart::column_index) != 0;
      });
  return description;
}

const NamedColumn* find_join_column(const Relation& relation, std::string_view name) {
  const NamedColumn* found = nullptr;
  for (const NamedColumn* column : relation.columns) {
    if (!are_names_equal(column->description.name, name)) continue;
    if (found != nullptr) {
      throw_error(ErrorNumber::kAmbiguousColumn, "Column '{}' in FROM is ambiguous", name);
    }
    found = column;
  }
  return found;
}

}  // namespace

Relation FromBinder::bind_from(const ast::TableReference& reference, const JoinContext& join) {
  const auto depth = state_.descend(2);
  if (const auto* named = reference.try_as<ast::NamedTable>()) {
    NamedTable& table = bind_named_table(*named, join);
    table.syntax = named;
    return make_relation(table);
  }
  if (const auto* derived = reference.try_as<ast::DerivedTable>()) {
    NamedTable& table = binders_.derived_tables.bind_derived_table(*derived->query, derived->alias,
                                                                   join.scope.parent, join);
    table.syntax = derived;
    table.is_updatable = false;
    DerivedTableBinder::name_derived_columns(table, derived->column_names);
    return make_relation(table);
  }
  return bind_join(reference.as<ast::Join>(), join);
}

Relation FromBinder::bind_join(const ast::Join& syntax, const JoinContext& join) {
  const bool is_outer = syntax.type != ast::Join::Type::kInner;
  const bool is_right = syntax.type == ast::Join::Type::kRight;
  join.scope.block->join.is_straight |= syntax.is_straight;

  JoinNest inner_nest;
  JoinNest& condition_nest = is_outer ? inner_nest : join.nest;
  const JoinContext inner_side{join.scope, condition_nest, join.is_nullable || is_outer, join.lock,
                               join.wait,  join.access,    join.may_be_target,           is_outer};
  JoinContext outer_side = join;
  outer_side.is_whole_inner_side = false;
  const Relation left = bind_from(*syntax.left, is_right ? inner_side : outer_side);
  const Relation right = bind_from(*syntax.right, is_right ? outer_side : inner_side);
  check_unique_aliases(left, right);

  Relation result = left;
  result.append(right);
  if (syntax.is_natural || !syntax.using_columns.empty()) {
    result.columns =
        bind_using(syntax, is_right ? right : left, is_right ? left : right, condition_nest)
            .columns;
  } else if (syntax.condition != nullptr) {
    const ScopedValue relation(join.scope.relation, &result);
    add_conditions(condition_nest,
                   binders_.expressions.bind_clause(*syntax.condition, join.scope,
                                                    is_outer ? Clause::kOuterOn : Clause::kOn));
  }
  if (is_outer) join.nest.outer_joins.push_back(std::move(inner_nest));
  return result;
}

// The common columns come first, and are those of `outer`.
Relation FromBinder::bind_using(const ast::Join& syntax, const Relation& outer,
                                const Relation& inner, JoinNest& nest) {
  for (const std::string_view name : syntax.using_columns) {
    if (find_join_column(outer, name) == nullptr || find_join_column(inner, name) == nullptr) {
      throw_error(ErrorNumber::kUnknownColumn, "Unknown column '{}' in 'FROM'", name);
    }
  }
  ResolvedNames* names = state_.get_resolved_names();
  if (names != nullptr) names->join_columns[&syntax].clear();
  Relation operands = outer;
  operands.append(inner);
  Relation result;
  std::vector<const NamedColumn*> others;
  std::vector<const NamedColumn*> inner_columns = inner.columns;
  for (const NamedColumn* column : outer.columns) {
    const std::string& name = column->description.name;
    const bool is_listed = syntax.is_natural ||
                           std::ranges::any_of(syntax.using_columns, [&](std::string_view listed) {
                             return are_names_equal(listed, name);
                           });
    const NamedColumn* partner = is_listed ? find_join_column(inner, name) : nullptr;
    if (partner == nullptr ||
        (syntax.is_natural && (column->is_invisible || partner->is_invisible))) {
      others.push_back(column);
      continue;
    }
    result.columns.push_back(find_join_column(outer, name));
    std::erase(inner_columns, partner);
    if (names != nullptr) {
      names->join_columns[&syntax].emplace_back(binders_.names.qualify_column(*column, operands),
                                                binders_.names.qualify_column(*partner, operands));
    }
    add_conditions(nest, factory_.make_call("=", {column->expression, partner->expression}));
  }
  result.columns.insert(result.columns.end(), others.begin(), others.end());
  result.columns.insert(result.columns.end(), inner_columns.begin(), inner_columns.end());
  return result;
}

void FromBinder::check_unique_aliases(const Relation& left, const Relation& right) {
  for (const NamedTable* first : left.tables) {
    for (const NamedTable* second : right.tables) {
      if (first->alias != second->alias) continue;
      plan_.is_cacheable = false;  // The answer depends on the session's database.
      if (!first->database || !second->database ||
          input_.tables.resolve_database(*first->database) ==
              input_.tables.resolve_database(*second->database)) {
        throw_error(ErrorNumber::kDuplicateTableAlias, "Not unique table/alias: '{}'",
                    first->alias);
      }
    }
  }
}

NamedTable& FromBinder::bind_named_table(const ast::NamedTable& syntax, const JoinContext& join) {
  if (NamedTable* common_table = binders_.derived_tables.bind_common_table(syntax, join))
    return *common_table;
  const std::uint32_t reference = add_table_reference(syntax.name, syntax.alias, join.access);
  NamedTable& table = plan_.tables[reference].definition->kind == TableKind::kView
                          ? binders_.derived_tables.bind_view(reference, join)
                          : bind_base_table(reference, syntax.index_hints, join);
  table.reference = reference;
  return table;
}

std::string FromBinder::get_plan_database(std::string_view written_name) {
  const std::string_view qualifier = input_.tables.get_qualifier();
  if (state_.text.is_stored || qualifier.empty())
    return written_name.empty() ? state_.text.database : std::string(written_name);
  if (written_name.empty()) return plan_.session_database = input_.tables.get_session_database();
  return std::string(written_name == qualifier ? "" : written_name);
}

std::uint32_t FromBinder::add_table_reference(const ast::TableName& name, std::string_view alias,
                                              std::uint8_t access) {
  TableReference reference{.database = get_plan_database(name.database),
                           .name = std::string(name.name),
                           .alias = std::string(alias.empty() ? name.name : alias),
                           .scope = state_.text.view_scope,
                           .access = access,
                           .is_in_materialized_table = state_.is_in_materialized_table};
  const std::string_view database = input_.tables.resolve_database(reference.database);
  context_.host.check_table_access(database, reference.name, reference.alias, reference.access,
                                   reference.scope);
  const Table* table = input_.tables.find_table(database, reference.name, reference.scope);
  if (table == nullptr) {
    throw_error(ErrorNumber::kNoSuchTable, "Table '{}.{}' doesn't exist", database, reference.name);
  }
  reference.definition = table->definition;
  plan_.tables.push_back(std::move(reference));
  return static_cast<std::uint32_t>(plan_.tables.size() - 1);
}

NamedTable& FromBinder::bind_base_table(std::uint32_t reference, ast::List<ast::IndexHint> hints,
                                        const JoinContext& join) {
  TableReference& table = plan_.tables[reference];
  const bool is_base = table.definition->kind == TableKind::kBase;
  if (is_base) {
    table.lock = join.lock;
    table.wait = join.wait;
  }
  const Source& source =
      add_source({.kind = is_base ? Source::Kind::kTable : Source::Kind::kVirtualTable,
                  .alias = table.alias,
                  .table = reference,
                  .definition = table.definition.get(),
                  .hints = resolve_hints(hints, table),
                  .column_count = static_cast<std::uint32_t>(table.definition->columns.size())},
                 join);
  NamedTable& named = name_table_columns(reference, source.first_slot, join.is_nullable);
  binders_.table_expressions.recompute_virtual_columns(named, source, join.is_nullable);
  named.sources = make_source_set(join.scope.block->join.sources.size() - 1);
  named.is_updatable = is_base;
  return named;
}

NamedTable& FromBinder::name_table_columns(std::uint32_t reference, Slot first_slot,
                                           bool is_nullable) {
  const TableReference& table = plan_.tables[reference];
  NamedTable& named = state_.named_tables.emplace_back(
      NamedTable{.alias = table.alias, .database = table.database});
  named.columns.reserve(table.definition->columns.size());
  for (std::uint32_t column = 0; column < table.definition->columns.size(); ++column) {
    ResultColumn description = describe_column(table, column);
    description.type.is_nullable |= is_nullable;
    auto node = std::make_shared<SlotNode>(first_slot + column, description.type);
    named.columns.push_back({std::move(description), std::move(node),
                             ColumnOrigin{reference, column, first_slot},
                             table.definition->columns[column].is_invisible});
  }
  return named;
}

Source& FromBinder::add_source(Source source, const JoinContext& join) {
  std::vector<Source>& sources = join.scope.block->join.sources;
  if (sources.size() == kMaxJoinSources) {
    throw_error(ErrorNumber::kTooManyTables, "Too many tables; a join can use only {} tables",
                kMaxJoinSources);
  }
  source.first_slot = state_.allocate_slots(source.get_slot_count(), join.scope.block);
  join.nest.sources.push_back(static_cast<std::uint32_t>(sources.size()));
  return sources.emplace_back(std::move(source));
}

}  // namespace tenantdb::sql
