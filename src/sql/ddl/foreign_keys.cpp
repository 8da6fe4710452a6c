#include "sql/ddl/foreign_keys.h"

#include <algorithm>

#include "sql/catalog/foreign_key_index.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/stored_expressions.h"

namespace tenantdb::sql {
namespace {

bool sets_null(const ForeignKeyDefinition& foreign_key) {
  return foreign_key.on_delete == ReferentialAction::kSetNull ||
         foreign_key.on_update == ReferentialAction::kSetNull;
}

// As in MariaDB, strict mode refuses a key that could cascade a NULL into a NOT NULL column, unless
// it has another ON DELETE action than RESTRICT.
bool requires_nullable_child(SchemaChange& change, const ForeignKeyDefinition& foreign_key,
                             const TableDefinition* parent, std::size_t part) {
  if (parent == nullptr || foreign_key.on_update != ReferentialAction::kCascade ||
      foreign_key.on_delete != ReferentialAction::kRestrict ||
      !change.get_context().get_variables().sql_mode.is_strict()) {
    return false;
  }
  const std::optional<std::uint32_t> column = parent->find_column(foreign_key.parent_columns[part]);
  return column && parent->columns[*column].type.is_nullable;
}

// Returns what is wrong with the foreign key, or an empty string. `parent` may be null.
std::string find_defect(const TableDefinition& child, const ForeignKeyDefinition& foreign_key,
                        const TableDefinition* parent) {
  for (const std::uint32_t index : foreign_key.column_indexes) {
    const ColumnDefinition& column = child.columns[index];
    if ((sets_null(foreign_key) && !column.type.is_nullable) || column.type.is_large_object()) {
      return fmt::format("column '{}' is NOT NULL with SET NULL, or is TEXT or BLOB", column.name);
    }
  }
  if (parent == nullptr) {
    return "";
  }
  const auto parent_columns = find_parent_columns(foreign_key, *parent);
  if (!find_foreign_key_index(*parent, parent_columns)) {
    return fmt::format("no index of '{}' starts with the referenced columns", parent->name);
  }
  for (std::size_t part = 0; part < parent_columns.size(); ++part) {
    const ColumnDefinition& column = child.columns[foreign_key.column_indexes[part]];
    if (!are_types_compatible(column.type, parent->columns[parent_columns[part]].type)) {
      return fmt::format("column '{}' and the referenced column have different types", column.name);
    }
  }
  return "";
}

void require_no_defect(const QualifiedName& table, std::string_view defect) {
  if (!defect.empty()) {
    throw_error(ErrorNumber::kCannotCreateTable,
                "Can't create table `{}`.`{}` (errno: 150 \"Foreign key constraint is incorrectly "
                "formed\"): {}",
                table.database, table.name, defect);
  }
}

void resolve_parent_columns(ForeignKeyDefinition& foreign_key, const TableDefinition* parent) {
  if (parent != nullptr && foreign_key.parent_columns.empty() && parent->has_primary_key()) {
    for (const KeyPart& part : parent->indexes.front().parts) {
      foreign_key.parent_columns.push_back(parent->columns[part.column_index].name);
    }
  }
  if (foreign_key.parent_columns.size() != foreign_key.column_indexes.size()) {
    throw_error(ErrorNumber::kWrongForeignKey,
                "Incorrect foreign key definition for '{}': Key reference and table reference "
                "don't match",
                foreign_key.name);
  }
  for (std::string& name : foreign_key.parent_columns) {
    if (const auto column = parent != nullptr ? parent->find_column(name) : std::nullopt) {
      name = parent->columns[*column].name;
    }
  }
}

void set_parent_name(ForeignKeyDefinition& foreign_key, std::string_view database,
                     const QualifiedName& parent) {
  foreign_key.parent_database = parent.database != database ? parent.database : "";
  foreign_key.parent_table = parent.name;
}

// Carries a table's existing foreign keys, and those of its children, over to its draft.
class ForeignKeyUpdate {
 public:
  ForeignKeyUpdate(SchemaChange& change, const Table& old_table, const QualifiedName& new_name,
                   TableDraft& draft)
      : change_(change),
        old_table_(old_table),
        old_name_(get_qualified_name(old_table)),
        new_name_(new_name),
        draft_(draft) {}

  void update_own_keys() {
    std::vector<ForeignKeyDefinition>& foreign_keys = draft_.definition.foreign_keys;
    const std::string old_prefix = get_foreign_key_name_prefix(old_name_.name);
    for (std::size_t index = 0; index < foreign_keys.size(); ++index) {
      ForeignKeyDefinition& foreign_key = foreign_keys[index];
      const QualifiedName parent = get_parent_name(old_name_.database, foreign_key);
      if (index < foreign_keys.size() - draft_.added_foreign_key_count) {
        require_usable_columns(foreign_key, foreign_key.column_indexes,
                               ErrorNumber::kForeignKeyColumnChange);
        if (parent == old_name_) {
          follow_parent_columns(foreign_key, draft_.definition);
        }
        require_nullable_columns(foreign_key, parent);
        require_no_defect(new_name_, find_defect(draft_.definition, foreign_key, nullptr));
      }
      set_parent_name(foreign_key, new_name_.database, parent == old_name_ ? new_name_ : parent);
      if (foreign_key.name.starts_with(old_prefix)) {
        foreign_key.name.replace(0, old_prefix.size(), get_foreign_key_name_prefix(new_name_.name));
      }
    }
  }

  // A child is locked only if it changes, so that most alterations do not stop its writers.
  void update_child(const QualifiedName& name) {
    const TablePtr unlocked = find_unlocked_table(name);
    if (unlocked == nullptr || follow_parent(*unlocked) == unlocked->definition) {
      return;
    }
    Table child = *change_.lock_table(name);
    child.definition = follow_parent(child);
    ++child.version;
    change_.put_table(child);
  }

 private:
  TablePtr find_unlocked_table(const QualifiedName& name) {
    const std::optional<Database> database = change_.find_database(name.database);
    CatalogStore store(change_.get_transaction(), txn::LockMode::kShared);
    return database ? store.find_table(*database, name.name) : nullptr;
  }

  TableDefinitionPtr follow_parent(const Table& child) {
    TableDefinition definition = *child.definition;
    for (ForeignKeyDefinition& foreign_key : definition.foreign_keys) {
      if (get_parent_name(child.database_name, foreign_key) == old_name_) {
        follow_parent_columns(foreign_key, definition);
        set_parent_name(foreign_key, child.database_name, new_name_);
      }
    }
    return intern_definition(definition);
  }

  bool was_nullable(std::uint32_t column) const {
    return old_table_.definition->columns[*draft_.source_columns[column]].type.is_nullable;
  }

  // Refuses to make a column NOT NULL that the key's actions can set to NULL.
  void require_nullable_columns(const ForeignKeyDefinition& foreign_key,
                                const QualifiedName& parent_name) {
    for (std::size_t part = 0; part < foreign_key.column_indexes.size(); ++part) {
      const std::uint32_t index = foreign_key.column_indexes[part];
      const ColumnDefinition& column = draft_.definition.columns[index];
      if (column.type.is_nullable || !was_nullable(index)) {
        continue;
      }
      const bool is_own_parent = parent_name == old_name_;
      const TablePtr other = !is_own_parent && foreign_key.on_update == ReferentialAction::kCascade
                                 ? find_unlocked_table(parent_name)
                                 : nullptr;
      const TableDefinition* parent = is_own_parent ? &draft_.definition
                                      : other       ? other->definition.get()
                                                    : nullptr;
      if (sets_null(foreign_key) || requires_nullable_child(change_, foreign_key, parent, part)) {
        throw_error(
            ErrorNumber::kForeignKeyColumnNotNull,
            "Column '{}' cannot be NOT NULL: the foreign key constraint '{}' can set it to NULL",
            column.name, foreign_key.name);
      }
    }
  }

  void follow_parent_columns(ForeignKeyDefinition& foreign_key, const TableDefinition& child) {
    if (find_parent_columns(foreign_key, *old_table_.definition).empty()) {
      return;
    }
    std::vector<std::uint32_t> columns;
    for (std::string& name : foreign_key.parent_columns) {
      const std::optional<std::uint32_t> old_column = old_table_.definition->find_column(name);
      const auto match = std::ranges::find(draft_.source_columns, old_column);
      if (match == draft_.source_columns.end()) {
        throw_error(ErrorNumber::kReferencedColumnDrop,
                    "Cannot drop column '{}': needed in a foreign key constraint '{}'", name,
                    foreign_key.name);
      }
      columns.push_back(static_cast<std::uint32_t>(match - draft_.source_columns.begin()));
      name = draft_.definition.columns[columns.back()].name;
    }
    require_usable_columns(foreign_key, columns, ErrorNumber::kReferencedColumnChange);
    for (std::size_t part = 0; part < columns.size(); ++part) {
      // As in MariaDB, it does not help if the same statement makes the child's column nullable.
      const std::uint32_t child_column = foreign_key.column_indexes[part];
      const bool is_child_nullable = &child == &draft_.definition
                                         ? was_nullable(child_column)
                                         : child.columns[child_column].type.is_nullable;
      if (!was_nullable(columns[part]) && !is_child_nullable &&
          requires_nullable_child(change_, foreign_key, &draft_.definition, part)) {
        throw_error(ErrorNumber::kReferencedColumnChange,
                    "Cannot change column '{}': the foreign key constraint '{}' would cascade NULL "
                    "into a NOT NULL column of '{}'",
                    foreign_key.parent_columns[part], foreign_key.name, child.name);
      }
    }
  }

  // With @@foreign_key_checks off, an index can be dropped before its replacement exists.
  void require_usable_columns(const ForeignKeyDefinition& foreign_key,
                              std::span<const std::uint32_t> columns, ErrorNumber number) {
    std::vector<std::uint32_t> old_columns;
    for (const std::uint32_t index : columns) {
      old_columns.push_back(*draft_.source_columns[index]);
    }
    if (change_.get_context().get_variables().checks_foreign_keys &&
        !find_foreign_key_index(draft_.definition, columns) &&
        find_foreign_key_index(*old_table_.definition, old_columns)) {
      // MariaDB copies a table that loses its clustered index, and notices only at the end.
      const bool is_copied =
          old_table_.definition->has_clustered_index() && !draft_.definition.has_clustered_index();
      throw_error(is_copied ? ErrorNumber::kRenameFailed : ErrorNumber::kDropIndexUsedByForeignKey,
                  "Cannot drop the index: needed in the foreign key constraint '{}'",
                  foreign_key.name);
    }
    for (const std::uint32_t index : columns) {
      const ColumnDefinition& column = draft_.definition.columns[index];
      const Type& old_type = old_table_.definition->columns[*draft_.source_columns[index]].type;
      const bool is_kept = (are_types_compatible(old_type, column.type) ||
                            have_same_definition(old_type, column.type)) &&
                           is_widening(old_type.with_nullable(false), column.type);
      if (!is_kept) {
        throw_error(number, "Cannot change column '{}': used in a foreign key constraint '{}'",
                    column.name, foreign_key.name);
      }
    }
  }

  SchemaChange& change_;
  const Table& old_table_;
  const QualifiedName old_name_;
  const QualifiedName& new_name_;
  TableDraft& draft_;
};

void validate_child_rows(SchemaChange& change, const Table& child,
                         const ForeignKeyDefinition& foreign_key) {
  SessionContext& context = change.get_context();
  const QualifiedName parent_name = get_parent_name(child.database_name, foreign_key);
  const bool is_own_parent = parent_name == get_qualified_name(child);
  const TablePtr other = is_own_parent ? nullptr : change.lock_table(parent_name);
  if (!is_own_parent && other == nullptr) return;
  context.get_executor().validate_foreign_key(child, foreign_key, other ? *other : child,
                                              context.make_statement_context());
}

}  // namespace

std::string get_foreign_key_name_prefix(std::string_view table_name) {
  return fmt::format("{}_ibfk_", table_name);
}

QualifiedName get_parent_name(std::string_view database, const ForeignKeyDefinition& foreign_key) {
  return {foreign_key.parent_database.empty() ? std::string(database) : foreign_key.parent_database,
          foreign_key.parent_table};
}

void validate_cascaded_columns(const TableDefinition& definition) {
  std::set<std::uint32_t> columns;
  for (const ForeignKeyDefinition& foreign_key : definition.foreign_keys) {
    if (foreign_key.on_delete == ReferentialAction::kSetNull ||
        foreign_key.on_update >= ReferentialAction::kCascade) {
      columns.insert(foreign_key.column_indexes.begin(), foreign_key.column_indexes.end());
    }
  }
  for (const std::uint32_t index : columns) {
    if (definition.columns[index].is_generated()) {
      throw_error(ErrorNumber::kForeignKeyOnGeneratedColumn,
                  "Cannot define a foreign key with SET NULL or ON UPDATE CASCADE on the generated "
                  "column '{}'",
                  definition.columns[index].name);
    }
  }
  add_dependent_columns(definition, columns);
  const auto validate_expression = [&](const std::string& text, std::string_view clause,
                                       std::string_view name) {
    for (const std::uint32_t index : list_used_columns(text, definition)) {
      if (columns.contains(index)) {
        throw_error(ErrorNumber::kExpressionNotAllowed,
                    "Function or expression '{}' cannot be used in the {} clause of `{}`, because "
                    "a foreign key's action changes it",
                    definition.columns[index].name, clause, name);
      }
    }
  };
  for (const ColumnDefinition& column : definition.columns) {
    validate_expression(column.check_expression, "CHECK", column.name);
    if (column.is_declared_stored) {
      validate_expression(column.generated_expression, "GENERATED ALWAYS AS", column.name);
    }
  }
  for (const CheckDefinition& check : definition.checks) {
    validate_expression(check.expression, "CHECK", check.name);
  }
}

void resolve_new_foreign_keys(SchemaChange& change, const QualifiedName& name, TableDraft& draft) {
  SessionContext& context = change.get_context();
  const bool is_new_table =
      std::ranges::none_of(draft.source_columns, &std::optional<std::uint32_t>::has_value);
  for (ForeignKeyDefinition& foreign_key :
       std::span(draft.definition.foreign_keys).last(draft.added_foreign_key_count)) {
    const QualifiedName parent_name = get_parent_name(name.database, foreign_key);
    if (parent_name.database != name.database) {
      context.get_session_login().require_table_privileges(parent_name.database, parent_name.name,
                                                           kReferencesPrivilege);
    }
    const TablePtr other = parent_name != name ? change.lock_table(parent_name) : nullptr;
    const TableDefinition* parent = other && supports_foreign_keys(other->definition->engine)
                                        ? other->definition.get()
                                        : nullptr;
    parent = parent_name == name ? &draft.definition : parent;
    if (parent == nullptr && context.get_variables().checks_foreign_keys) {
      require_no_defect(name, fmt::format("table '{}' doesn't exist", parent_name.name));
    }
    resolve_parent_columns(foreign_key, parent);
    require_no_defect(name, find_defect(draft.definition, foreign_key, parent));
    for (std::size_t part = 0; part < foreign_key.column_indexes.size(); ++part) {
      const ColumnDefinition& column = draft.definition.columns[foreign_key.column_indexes[part]];
      // Without @@foreign_key_checks, InnoDB adds a key to an existing table unchecked.
      if (!column.type.is_nullable &&
          (is_new_table || context.get_variables().checks_foreign_keys) &&
          requires_nullable_child(change, foreign_key, parent, part)) {
        require_no_defect(
            name,
            fmt::format("column '{}' is NOT NULL with ON UPDATE CASCADE from a nullable column",
                        column.name));
      }
    }
  }
}

void validate_waiting_children(SchemaChange& change, const Database& database,
                               const TableDefinition& definition) {
  if (!supports_foreign_keys(definition.engine)) {
    return;
  }
  const QualifiedName name{database.name, definition.name};
  for (const QualifiedName& child_name :
       change.get_store().list_child_tables(database, name.name)) {
    const TablePtr child = change.lock_table(child_name);
    if (child == nullptr || !change.get_context().get_variables().checks_foreign_keys) {
      continue;
    }
    for (const ForeignKeyDefinition& foreign_key : child->definition->foreign_keys) {
      if (get_parent_name(child_name.database, foreign_key) == name) {
        require_no_defect(name, find_defect(*child->definition, foreign_key, &definition));
      }
    }
  }
}

void update_foreign_keys(SchemaChange& change, const Table& old_table,
                         const QualifiedName& new_name, TableDraft& draft) {
  if (!supports_foreign_keys(draft.definition.engine) &&
      (!draft.definition.foreign_keys.empty() || !old_table.child_tables.empty())) {
    throw_error(ErrorNumber::kTableHasForeignKeys,
                "Cannot change the engine of '{}' to {}: a foreign key constraint uses the table",
                old_table.definition->name, get_engine_name(draft.definition.engine));
  }
  ForeignKeyUpdate update(change, old_table, new_name, draft);
  update.update_own_keys();
  for (const QualifiedName& child : old_table.child_tables) {
    if (child != get_qualified_name(old_table)) {
      update.update_child(child);
    }
  }
}

void validate_foreign_key_rows(SchemaChange& change, const Table& table, std::size_t count) {
  SessionContext& context = change.get_context();
  if (!context.get_variables().checks_foreign_keys) {
    return;
  }
  for (const ForeignKeyDefinition& foreign_key :
       std::span(table.definition->foreign_keys).last(count)) {
    validate_child_rows(change, table, foreign_key);
  }
}

void validate_generated_keys(SchemaChange& change, const Table& old_table, const Table& table) {
  SessionContext& context = change.get_context();
  const TableDefinition& definition = *table.definition;
  if (!context.get_variables().checks_foreign_keys ||
      std::ranges::none_of(definition.columns, &ColumnDefinition::is_generated)) {
    return;
  }
  const auto is_generated = [&](std::optional<std::uint32_t> index) {
    return index && definition.columns[*index].is_generated();
  };
  const auto references_generated_column = [&](const Table& child,
                                               const ForeignKeyDefinition& foreign_key) {
    return get_parent_name(child.database_name, foreign_key) == get_qualified_name(table) &&
           std::ranges::any_of(foreign_key.parent_columns, [&](const std::string& name) {
             return is_generated(definition.find_column(name));
           });
  };
  for (const ForeignKeyDefinition& foreign_key : definition.foreign_keys) {
    if (std::ranges::any_of(foreign_key.column_indexes, is_generated) ||
        references_generated_column(table, foreign_key)) {
      validate_child_rows(change, table, foreign_key);
    }
  }
  for (const QualifiedName& name : old_table.child_tables) {
    const TablePtr child =
        name != get_qualified_name(old_table) ? change.lock_table(name) : nullptr;
    if (child == nullptr) continue;
    for (const ForeignKeyDefinition& foreign_key : child->definition->foreign_keys) {
      if (references_generated_column(*child, foreign_key)) {
        context.get_executor().validate_foreign_key(*child, foreign_key, table,
                                                    context.make_statement_context());
      }
    }
  }
}

void require_unreferenced(SchemaChange& change, const Table& table,
                          absl::FunctionRef<bool(const QualifiedName&)> is_dropped_too) {
  if (!change.get_context().get_variables().checks_foreign_keys) {
    return;
  }
  for (const QualifiedName& child : table.child_tables) {
    if (child != get_qualified_name(table) && !is_dropped_too(child)) {
      throw_error(ErrorNumber::kRowIsReferenced,
                  "Cannot delete or update a parent row: a foreign key constraint fails (`{}`.`{}` "
                  "references `{}`)",
                  child.database, child.name, table.definition->name);
    }
  }
}

}  // namespace tenantdb::sql
