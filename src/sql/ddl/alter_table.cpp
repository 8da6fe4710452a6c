// ALTER TABLE and RENAME TABLE. An alteration changes only the catalog if the stored rows remain
// valid, builds the indexes that are new, and copies the table otherwise.

#include <algorithm>
#include <exception>

#include "sql/binder/column_dependencies.h"
#include "sql/catalog/long_keys.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/foreign_keys.h"
#include "sql/ddl/index_build.h"
#include "sql/ddl/index_write_order.h"
#include "sql/ddl/innodb_algorithm.h"
#include "sql/ddl/names.h"
#include "sql/ddl/space_builder.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/stored_expressions.h"
#include "sql/executor/row_editor.h"
#include "sql/session/storage_exemption.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

// Each dropped column leaves a gap in new rows until the table is copied.
constexpr std::uint32_t kMaxFieldGapCount = 256;

// A repair keeps every row, even one that violates a check, and every value that it cannot verify.
TableDefinitionPtr make_repair_definition(const TableDefinition& original) {
  TableDefinition definition = keep_verifiable_expressions(original);
  definition.checks.clear();
  std::ranges::for_each(definition.columns, disable_check);
  return intern_definition(definition);
}

class TableAlteration {
 public:
  TableAlteration(SchemaChange& change, const ast::AlterTable& statement, TablePtr old_table)
      : change_(change),
        context_(change.get_context()),
        statement_(statement),
        old_table_(std::move(old_table)),
        old_definition_(*old_table_->definition),
        table_(*old_table_) {}

  void repair_table() {
    is_repair_ = true;
    run();
  }

  void optimize_table() {
    is_optimization_ = true;
    run();
  }

  // Returns the number of rows copied.
  std::uint64_t run() {
    edit_definition(claim_new_name());
    const bool copies_rows = is_repair_ || requires_copy();
    if (copies_rows) {
      draft_.definition.reset_fields();
    } else {
      assign_fields();
    }
    table_.definition = intern_definition(draft_.definition);
    ++table_.version;
    SpaceBuilder builder(change_, *old_table_, table_);
    std::uint64_t row_count = 0;
    try {
      if (copies_rows) {
        row_count = copy_table(builder);
      } else {
        update_indexes(builder);
      }
      if (draft_.added_foreign_key_count != 0) {
        change_.exclude_writers(*old_table_);
      }
      validate_foreign_key_rows(change_, table_, draft_.added_foreign_key_count);
      change_.exclude_readers(*old_table_);
      if (has_changed_generated_value_) {
        validate_generated_keys(change_, *old_table_, table_);
      }
      reject_added_zero_dates();
    } catch (const SqlError&) {
      builder.discard_spaces();
      throw;
    }
    apply_counter_option();
    change_.erase_table(*old_table_);
    change_.drop_spaces(*old_table_, &table_);
    change_.put_table(table_);
    change_.transfer_table_locks(*old_table_, &table_);
    return row_count;
  }

 private:
  QualifiedName claim_new_name() {
    QualifiedName old_name = get_qualified_name(*old_table_);
    if (statement_.new_name.name.empty() ||
        context_.resolve_table(statement_.new_name) == old_name) {
      return old_name;
    }
    QualifiedName name = context_.resolve_table(statement_.new_name);
    validate_name(name.name, "table", ErrorNumber::kWrongTableName);
    if (!table_.is_temporary()) {
      context_.get_session_login().require_table_privileges(old_name.database, old_name.name,
                                                            kDropPrivilege);
      context_.get_session_login().require_table_privileges(name.database, name.name,
                                                            kCreatePrivilege | kInsertPrivilege);
    }
    const Database database = change_.get_database(name.database);
    if (table_.is_temporary() ? change_.find_temporary_table(name) : change_.lock_name(name)) {
      throw_error(ErrorNumber::kTableExists, "Table '{}' already exists", name.name);
    }
    if (!table_.triggers.empty() && database.id != table_.database) {
      throw_error(ErrorNumber::kTriggerInWrongDatabase, "Trigger in wrong schema");
    }
    table_.database_name = database.name;
    table_.database = table_.is_temporary() ? table_.database : database.id;
    return name;
  }

  void edit_definition(const QualifiedName& new_name) {
    const QualifiedName old_name = get_qualified_name(*old_table_);
    TableEditor editor(context_, old_name.database, old_definition_);
    editor.apply_column_changes(statement_.options, statement_.changes);
    draft_ = editor.apply_key_changes(statement_.changes);
    if (table_.is_temporary() && draft_.added_foreign_key_count != 0) {
      throw_not_supported("foreign keys of temporary tables");
    }
    keep_recreated_indexes();
    // It must see which indexes are new, which the next call obscures.
    is_copy_in_mariadb_ =
        !is_optimization_ &&
        is_copied_in_mariadb(old_definition_, statement_,
                             context_.get_variables().checks_foreign_keys, draft_);
    update_write_positions(old_definition_, statement_,
                           context_.get_variables().checks_foreign_keys, draft_);
    resolve_new_foreign_keys(change_, old_name, draft_);
    draft_.definition.name = new_name.name;
    if ((new_name != old_name || changes_engine()) && !table_.is_temporary()) {
      validate_waiting_children(change_, {new_name.database, table_.database}, draft_.definition);
    }
    update_foreign_keys(change_, *old_table_, new_name, draft_);
  }

  bool changes_engine() const { return draft_.definition.engine != old_definition_.engine; }

  // Returns an old index that has the same entries, and whose space is not in `taken_spaces`.
  std::optional<std::size_t> find_equal_index(const IndexDefinition& index,
                                              std::span<const SpaceId> taken_spaces = {}) const {
    if (index.kind == IndexKind::kFulltext && changes_engine()) {
      return std::nullopt;
    }
    const auto is_same_part = [this](KeyPart part, const KeyPart& old_part) {
      const std::optional<std::uint32_t> source = draft_.source_columns[part.column_index];
      part.column_index = source.value_or(0);
      return source && part == old_part;
    };
    for (std::size_t position = 0; position < old_definition_.indexes.size(); ++position) {
      const IndexDefinition& old_index = old_definition_.indexes[position];
      if (old_index.kind == index.kind &&
          std::ranges::count(taken_spaces, old_table_->index_spaces[position]) == 0 &&
          std::ranges::equal(index.parts, old_index.parts, is_same_part)) {
        return position;
      }
    }
    return std::nullopt;
  }

  // InnoDB keeps an index that one statement drops and adds.
  void keep_recreated_indexes() {
    std::vector<IndexDefinition>& indexes = draft_.definition.indexes;
    std::vector<SpaceId> taken_spaces;
    // That excludes a unique key that serves as the primary one.
    if (old_definition_.has_clustered_index() && !old_definition_.has_primary_key()) {
      taken_spaces.push_back(old_table_->index_spaces.front());
    }
    for (std::size_t position = 0; position < old_definition_.indexes.size(); ++position) {
      if (std::ranges::count(indexes, old_definition_.indexes[position].write_position,
                             &IndexDefinition::write_position) != 0) {
        taken_spaces.push_back(old_table_->index_spaces[position]);
      }
    }
    for (IndexDefinition& index : indexes) {
      const std::optional<std::size_t> old_index = find_equal_index(index, taken_spaces);
      if (old_index && index.write_position == IndexDefinition::kNewWritePosition &&
          index.is_implicit == old_definition_.indexes[*old_index].is_implicit) {
        index.write_position = old_definition_.indexes[*old_index].write_position;
        taken_spaces.push_back(old_table_->index_spaces[*old_index]);
      }
    }
    // If nothing else changes, the definition keeps its order too.
    TableDefinition reordered = draft_.definition;
    std::ranges::stable_sort(reordered.indexes, {}, [this](const IndexDefinition& index) {
      return old_definition_.find_index(index.name);
    });
    if (intern_definition(reordered) == old_table_->definition) {
      draft_.definition = std::move(reordered);
    }
  }

  bool is_column_instant(std::size_t index) const {
    const ColumnDefinition& column = draft_.definition.columns[index];
    if (!draft_.source_columns[index]) {
      return !column.is_auto_increment && (column.default_kind == DefaultKind::kNone ||
                                           column.default_kind == DefaultKind::kValue ||
                                           column.default_kind == DefaultKind::kCurrentTimestamp);
    }
    const ColumnDefinition& old_column = old_definition_.columns[*draft_.source_columns[index]];
    return is_widening(old_column.type, column.type) &&
           (!column.is_auto_increment || old_column.is_auto_increment);
  }

  bool removes_duplicates() const {
    return statement_.is_ignore &&
           std::ranges::any_of(draft_.definition.indexes, [this](const IndexDefinition& index) {
             return index.is_unique() && !find_equal_index(index);
           });
  }

  // Whether MariaDB would rewrite the rows, with an effect that a catalog change lacks: it removes
  // the values of dropped columns, and its copy evaluates the checks and STORED columns.
  bool requires_rewrite() const {
    const TableDefinition& definition = draft_.definition;
    const bool has_dropped_fields =
        old_definition_.field_count +
            std::ranges::count(draft_.source_columns, std::optional<std::uint32_t>()) >
        std::ssize(definition.columns);
    const bool has_expressions =
        !definition.checks.empty() ||
        std::ranges::any_of(definition.columns, [](const ColumnDefinition& column) {
          return column.is_declared_stored || !column.check_expression.empty();
        });
    return (has_dropped_fields && requests_rebuild(statement_)) ||
           ((has_dropped_fields || has_expressions) && is_copy_in_mariadb_);
  }

  bool requires_copy() const {
    const TableDefinition& definition = draft_.definition;
    for (std::size_t index = 0; index < definition.columns.size(); ++index) {
      if (!is_column_instant(index)) {
        return true;
      }
    }
    const bool keeps_row_keys = definition.has_primary_key()
                                    ? find_equal_index(definition.indexes.front()).has_value()
                                    : !old_definition_.has_primary_key();
    // A counter cannot decrease, and a space cannot leave its database.
    return !keeps_row_keys || removes_duplicates() || draft_.has_new_expressions ||
           requires_rewrite() || lowers_counter() || table_.database != old_table_->database ||
           old_definition_.field_count > definition.columns.size() + kMaxFieldGapCount;
  }

  std::uint64_t get_old_counter() const {
    return get_or_throw(
        change_.get_transaction(*old_table_).get_counter(old_table_->get_row_space()));
  }

  bool keeps_auto_increment_column() const {
    const std::optional<std::uint32_t> column = draft_.definition.find_auto_increment_column();
    return column && draft_.source_columns[*column] &&
           draft_.source_columns[*column] == old_definition_.find_auto_increment_column();
  }

  bool lowers_counter() const {
    const std::optional<std::uint64_t> next_value = statement_.options.auto_increment;
    return next_value && draft_.definition.find_auto_increment_column() &&
           std::max<std::uint64_t>(*next_value, 1) <= get_old_counter();
  }

  // As in MariaDB, NO_ZERO_DATE applies even without strict mode. Requires: writers are excluded.
  void reject_added_zero_dates() {
    if (!context_.get_variables().sql_mode.has(SqlMode::kNoZeroDate)) {
      return;
    }
    for (std::size_t index = 0; index < draft_.source_columns.size(); ++index) {
      const ColumnDefinition& column = draft_.definition.columns[index];
      const Type& type = column.type;
      if (draft_.source_columns[index] || type.is_nullable || column.updates_to_current_timestamp ||
          column.default_kind != DefaultKind::kNone || column.is_generated() ||
          (type.id != TypeId::kDate && type.id != TypeId::kDatetime)) {
        continue;
      }
      const auto cursor =
          change_.get_transaction(*old_table_)
              .open_cursor(old_table_->get_row_space(), {}, txn::Direction::kForward,
                           {.lock = txn::LockMode::kShared});
      if (get_or_throw(cursor->next())) {
        throw_error(ErrorNumber::kTruncatedWrongValue,
                    "Incorrect {} value: '0000-00-00' for column '{}' at row 1",
                    get_type_name(type), column.name);
      }
    }
  }

  void assign_fields() {
    TableDefinition& definition = draft_.definition;
    for (std::size_t index = 0; index < definition.columns.size(); ++index) {
      ColumnDefinition& column = definition.columns[index];
      if (const std::optional<std::uint32_t> source = draft_.source_columns[index]) {
        column.field_index = old_definition_.columns[*source].field_index;
        column.absent_value = old_definition_.columns[*source].absent_value;
        continue;
      }
      column.field_index = definition.field_count++;
      if (column.default_kind == DefaultKind::kCurrentTimestamp) {
        ConversionContext conversion = context_.make_conversion_context();
        column.absent_value = OwnedValue(get_current_timestamp(column.type, conversion));
        continue;
      }
      column.absent_value = column.default_kind == DefaultKind::kValue || column.type.is_nullable
                                ? column.default_value
                                : OwnedValue(get_implicit_default(column.type));
    }
  }

  // The statement may have ruled out reading every row, or keeping writers waiting meanwhile.
  void require_row_access_allowed(bool excludes_writers) const {
    if (statement_.requires_instant || (statement_.requires_no_lock && excludes_writers)) {
      throw_error(ErrorNumber::kAlterNotSupported,
                  "{} is not supported. Reason: the change reads every row. Try LOCK=SHARED",
                  statement_.requires_instant ? "ALGORITHM=INSTANT" : "LOCK=NONE");
    }
  }

  bool reevaluates_expressions() const {
    return table_.is_temporary() || removes_duplicates() || is_copy_in_mariadb_;
  }

  // Whether InnoDB rebuilds the table itself, because no value needs a conversion or a check.
  bool is_in_place_in_innodb() const {
    const TableDefinition& definition = draft_.definition;
    const auto is_computed = [&](const IndexDefinition& index) {
      return is_long_unique_key(definition, index) ||
             std::ranges::any_of(index.parts, [&](const KeyPart& part) {
               return definition.columns[part.column_index].is_generated();
             });
    };
    if (std::ranges::any_of(definition.columns, &ColumnDefinition::is_declared_stored) ||
        std::ranges::any_of(definition.indexes, is_computed) ||
        std::ranges::count(definition.indexes, IndexKind::kFulltext, &IndexDefinition::kind) > 1) {
      return false;
    }
    const auto kept_column_count = static_cast<std::size_t>(std::ranges::count_if(
        draft_.source_columns,
        [](std::optional<std::uint32_t> source) { return source.has_value(); }));
    if ((kept_column_count < old_definition_.columns.size() &&
         std::ranges::any_of(old_definition_.columns, &ColumnDefinition::is_generated)) ||
        (statement_.is_ignore &&
         (!definition.has_primary_key() || !find_equal_index(definition.indexes.front())))) {
      return false;
    }
    return !draft_.has_new_expressions && !reevaluates_expressions();
  }

  // A rebuild in place replaces NULL with the constant default that the column had before.
  std::vector<OwnedValue> list_null_replacements() const {
    std::vector<OwnedValue> replacements(draft_.definition.columns.size());
    if (!is_in_place_in_innodb()) {
      return replacements;
    }
    for (std::size_t index = 0; index < replacements.size(); ++index) {
      const Type& type = draft_.definition.columns[index].type;
      const std::optional<std::uint32_t> source = draft_.source_columns[index];
      if (source && old_definition_.columns[*source].type.is_nullable && !type.is_nullable &&
          !type.is_large_object()) {
        replacements[index] =
            evaluate_constant_default(context_, old_definition_.columns[*source], old_definition_);
      }
    }
    return replacements;
  }

  std::uint64_t copy_table(SpaceBuilder& builder) {
    require_row_access_allowed(true);
    change_.exclude_writers(*old_table_);
    assign_spaces(table_, builder.open_spaces(count_spaces(*table_.definition)));
    if (!lowers_counter() && keeps_auto_increment_column()) {
      raise_counter(get_old_counter());
    }
    apply_counter_option();
    Table target = table_;
    if (is_repair_) {
      target.definition = make_repair_definition(draft_.definition);
    } else if (!reevaluates_expressions()) {
      target.definition = intern_definition(keep_changed_expressions(old_definition_, draft_));
    }
    std::vector<OwnedValue> null_replacements = list_null_replacements();
    // A rebuild in place drops no row, so there IGNORE only turns strict mode off.
    const bool ignores_duplicates =
        statement_.is_ignore &&
        std::ranges::all_of(null_replacements, &Value::is_null, &OwnedValue::get);
    if (const auto column = draft_.definition.find_auto_increment_column();
        column && !is_in_place_in_innodb()) {
      null_replacements[*column] =
          OwnedValue(get_implicit_default(draft_.definition.columns[*column].type));
    }
    StatementContext statement_context = context_.make_statement_context();
    if (statement_.is_ignore && !ignores_duplicates) {
      statement_context.typing.sql_mode.flags &=
          ~(SqlMode::kStrictTransTables | SqlMode::kStrictAllTables);
    }
    builder.fill_spaces([&](SpaceBuilder::Progress& progress) {
      progress.scan.keeps_unfit_generated_values = is_repair_;
      progress.copied_row_count += context_.get_executor().copy_rows(
          *old_table_, target, draft_.source_columns, null_replacements, ignores_duplicates,
          progress.scan, statement_context);
    });
    has_changed_generated_value_ = builder.get_progress().scan.has_changed_generated_value;
    return builder.get_progress().copied_row_count;
  }

  void update_indexes(SpaceBuilder& builder) {
    const std::vector<IndexDefinition>& indexes = table_.definition->indexes;
    std::vector<std::uint32_t> new_indexes;
    table_.index_spaces.assign(indexes.size(), txn::kCatalogSpace);
    for (std::uint32_t index = 0; index < indexes.size(); ++index) {
      if (const auto old_index = find_equal_index(indexes[index], table_.index_spaces)) {
        table_.index_spaces[index] = old_table_->index_spaces[*old_index];
      } else {
        new_indexes.push_back(index);
      }
    }
    if (new_indexes.empty()) {
      return;
    }
    const bool excludes_writers = draft_.added_foreign_key_count != 0 ||
                                  std::ranges::any_of(new_indexes, [&indexes](std::uint32_t index) {
                                    return indexes[index].is_unique();
                                  });
    require_row_access_allowed(excludes_writers);
    build_indexes(change_, builder, table_, new_indexes,
                  excludes_writers || statement_.requires_lock ? WriterPolicy::kExclude
                  : statement_.requires_no_lock                ? WriterPolicy::kAdmit
                                                               : WriterPolicy::kAdmitIfPossible);
  }

  void raise_counter(std::uint64_t last_value) {
    if (table_.definition->find_auto_increment_column()) {
      get_or_throw(
          change_.get_transaction(table_).raise_counter(table_.get_row_space(), last_value));
    }
  }

  void apply_counter_option() {
    if (statement_.options.auto_increment > 1) {
      raise_counter(*statement_.options.auto_increment - 1);
    }
  }

  SchemaChange& change_;
  SessionContext& context_;
  const ast::AlterTable& statement_;
  const TablePtr old_table_;
  const TableDefinition& old_definition_;
  TableDraft draft_;
  Table table_;
  bool is_repair_ = false;
  bool is_optimization_ = false;
  bool is_copy_in_mariadb_ = false;
  bool has_changed_generated_value_ = false;
};

// Dumps wrap each table's rows in DISABLE KEYS and ENABLE KEYS, which need no commit. Compaction
// defragments continuously, so a rebuild matters only for dropped columns and the order of indexes.
bool changes_nothing(const ast::AlterTable& statement, const TableDefinition& definition) {
  if ((requests_rebuild(statement) && definition.has_dropped_fields()) ||
      (statement.forces_rebuild &&
       (definition.engine != TableEngine::kInnoDb || !has_initial_write_positions(definition)))) {
    return false;
  }
  const ast::TableOptions& options = statement.options;
  return statement.changes.empty() && statement.new_name.name.empty() && options.engine.empty() &&
         options.defaults.character_set.empty() && options.defaults.collation.empty() &&
         !options.defaults.has_default_character_set && !options.defaults.has_default_collation &&
         !options.auto_increment && !options.comment && options.row_format.empty();
}

bool only_drops_or_renames(const ast::AlterTable& statement) {
  using enum ast::TableChange::Type;
  constexpr std::array kTypes{kDropColumn,     kDropIndex,    kDropForeignKey,
                              kDropConstraint, kRenameColumn, kRenameIndex};
  return std::ranges::all_of(statement.changes, [&](const ast::TableChange& change) {
    return std::ranges::count(kTypes, change.type) != 0;
  });
}

void rename_view(SchemaChange& change, const Table& old_view, const QualifiedName& name) {
  if (name.database != old_view.database_name) {
    throw_not_supported("moving a view to another database");
  }
  validate_name(name.name, "table", ErrorNumber::kWrongTableName);
  change.get_context().get_session_login().require_table_privileges(
      name.database, name.name, kCreatePrivilege | kDropPrivilege);
  if (change.lock_name(name) != nullptr) {
    throw_error(ErrorNumber::kTableExists, "Table '{}' already exists", name.name);
  }
  TableDefinition definition = *old_view.definition;
  definition.name = name.name;
  Table view = old_view;
  view.definition = intern_definition(definition);
  change.erase_table(old_view);
  change.put_table(view);
  change.transfer_table_locks(old_view, &view);
}

// A refused commit ends the statement's transaction, so the clean-up locks the table's name again.
void commit_alteration(SchemaChange& change, const ast::Statement& statement,
                       const QualifiedName& name, const ExecutionResult& result = {}) {
  std::exception_ptr refusal;
  try {
    return change.commit(result);
  } catch (const StorageError& error) {
    const ErrorCode code = error.cause().code;
    if (code != ErrorCode::kResourceExhausted && code != ErrorCode::kNoSpace) {
      throw;
    }
    refusal = std::current_exception();
  }
  SchemaChange cleanup(change.get_context(), statement);
  if (const TablePtr table = cleanup.lock_name(name)) {
    discard_pending_spaces(cleanup, *table);
  }
  std::rethrow_exception(refusal);
}

}  // namespace

ExecutionResult alter_table(SessionContext& context, const ast::AlterTable& statement) {
  SchemaChange change(context, statement);
  TablePtr table =
      change.get_target(context.resolve_table(statement.name),
                        statement.is_index_statement ? kIndexPrivilege : kAlterPrivilege,
                        statement.if_exists, statement.changes);
  if (table == nullptr) {
    return {};
  }
  require_base_table(*table);
  const std::uint64_t row_count = changes_nothing(statement, *table->definition)
                                      ? 0
                                      : TableAlteration(change, statement, std::move(table)).run();
  ExecutionResult result{.affected_rows = row_count,
                         .info = fmt::format("Records: {}  Duplicates: 0  Warnings: {}", row_count,
                                             context.get_diagnostics().count())};
  const StorageExemption exemption(
      context.get_transactions(),
      row_count == 0 && statement.options.engine.empty() && only_drops_or_renames(statement));
  commit_alteration(change, statement, context.resolve_table(statement.name), result);
  return result;
}

void rebuild_table(SessionContext& context, const ast::MaintainTable& statement,
                   const QualifiedName& name) {
  SchemaChange change(context, statement);
  TablePtr table = change.get_target(name, kSelectPrivilege | kInsertPrivilege);
  require_base_table(*table);
  ast::AlterTable rebuild;
  rebuild.forces_rebuild = statement.operation == ast::MaintainTable::Operation::kOptimize;
  TableAlteration alteration(change, rebuild, std::move(table));
  if (rebuild.forces_rebuild) {
    alteration.optimize_table();
  } else {
    alteration.repair_table();
  }
  commit_alteration(change, statement, name);
}

void rename_tables(SessionContext& context, const ast::RenameTable& statement) {
  SchemaChange change(context, statement);
  std::uint64_t row_count = 0;
  for (const ast::RenameTable::Pair& pair : statement.pairs) {
    context.get_timer().check_interrupt();
    const QualifiedName old_name = context.resolve_table(pair.old_name);
    const QualifiedName new_name = context.resolve_table(pair.new_name);
    TablePtr table = change.get_target(old_name, kAlterPrivilege, statement.if_exists);
    if (table == nullptr) {
      continue;
    }
    if (old_name == new_name) {
      throw_error(ErrorNumber::kTableExists, "Table '{}' already exists", new_name.name);
    }
    if (table->definition->kind == TableKind::kView) {
      rename_view(change, *table, new_name);
    } else {
      ast::AlterTable alteration;
      alteration.new_name = pair.new_name;
      row_count += TableAlteration(change, alteration, std::move(table)).run();
    }
  }
  const StorageExemption exemption(context.get_transactions(), row_count == 0);
  change.commit();
}

}  // namespace tenantdb::sql
