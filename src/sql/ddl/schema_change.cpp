#include "sql/ddl/schema_change.h"

#include <algorithm>

#include "sql/catalog/definition_size.h"
#include "sql/catalog/lock_space.h"
#include "sql/catalog/stored_form.h"
#include "sql/ddl/foreign_keys.h"
#include "sql/executor/execution.h"
#include "sql/scoped_value.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

// Each further database of a statement gets another copy of its text, all in one commit.
constexpr std::size_t kMaxRepeatedTextBytes = std::size_t{32} << 20;
// Whenever a catalog has grown by the first size, it keeps the second of obsolete table versions.
constexpr std::size_t kPruningIntervalBytes = std::size_t{64} << 10;
constexpr std::size_t kRetainedVersionBytes = std::size_t{256} << 10;

bool is_base_table(const Table* table) {
  return table != nullptr && table->definition->kind == TableKind::kBase;
}

void lock_names(txn::Transaction& transaction, const std::set<QualifiedName>& names) {
  for (const QualifiedName& name : names) {
    if (const auto database =
            CatalogStore(transaction, txn::LockMode::kShared).find_database(name.database)) {
      CatalogStore(transaction, txn::LockMode::kExclusive).lock_table_name(*database, name.name);
    }
  }
}

// Whether the rows of writes that overtook the statement would leave their table. With a query, its
// repetition could block them for as long as the query takes.
bool is_table_replacement(const ast::Statement& statement) {
  if (const auto* create = statement.try_as<ast::CreateTable>()) {
    return create->or_replace && create->query == nullptr;
  }
  return statement.kind == ast::StatementKind::kRenameTable ||
         statement.kind == ast::StatementKind::kTruncateTable;
}

}  // namespace

TablePtr find_locked_table(txn::Transaction& transaction, const QualifiedName& name) {
  const std::optional<Database> database =
      CatalogStore(transaction, txn::LockMode::kShared).find_database(name.database);
  return database
             ? CatalogStore(transaction, txn::LockMode::kExclusive).find_table(*database, name.name)
             : nullptr;
}

void throw_no_such_table(const QualifiedName& name) {
  throw_error(ErrorNumber::kNoSuchTable, "Table '{}.{}' doesn't exist", name.database, name.name);
}

void throw_repeated_table(const QualifiedName& name) {
  throw_error(ErrorNumber::kDuplicateTableAlias, "Not unique table/alias: '{}'", name.name);
}

void require_base_table(const Table& table) {
  if (!is_base_table(&table)) {
    throw_error(ErrorNumber::kWrongObjectType, "'{}.{}' is not of type 'BASE TABLE'",
                table.database_name, table.definition->name);
  }
}

QualifiedName get_qualified_name(const Table& table) {
  return {table.database_name, table.definition->name};
}

std::size_t count_spaces(const TableDefinition& definition) {
  return definition.indexes.size() + (definition.has_primary_key() ? 0 : 1);
}

std::set<SpaceId> list_spaces(const Table& table) {
  std::set<SpaceId> spaces(table.index_spaces.begin(), table.index_spaces.end());
  spaces.insert(table.row_space);
  return spaces;
}

void assign_spaces(Table& table, std::vector<SpaceId> spaces) {
  table.row_space = spaces.front();
  if (!table.definition->has_primary_key()) {
    spaces.erase(spaces.begin());
  }
  table.index_spaces = std::move(spaces);
}

SchemaChange::SchemaChange(SessionContext& context, const ast::Statement& statement)
    : context_(context),
      statement_(statement),
      is_brief_(statement.kind == ast::StatementKind::kRenameTable ||
                statement.kind == ast::StatementKind::kDropTable ||
                statement.kind == ast::StatementKind::kTruncateTable),
      is_replacement_(is_table_replacement(statement)),
      temporary_tables_(context.get_settings().temporary_tables),
      table_locks_(context.get_settings().table_locks) {}

txn::Transaction& SchemaChange::get_transaction() {
  if (transaction_ == nullptr) {
    transaction_ = &context_.begin_schema_change();
    if (is_replacement_) {
      get_or_throw(transaction_->begin_replacement());
    }
    if (table_locks_.empty()) {  // A replacement may be waiting for this session's LOCK TABLES.
      get_or_throw(context_.get_transactions().wait_for_interrupted_replacements());
    }
  }
  return *transaction_;
}

txn::Transaction& SchemaChange::get_transaction(const Table& table) {
  if (!table.is_temporary()) {
    return get_transaction();
  }
  context_.get_transactions().note_session_change();
  return context_.get_transactions().get_temporary_transaction();
}

std::optional<Database> SchemaChange::find_database(std::string_view name) {
  return CatalogStore(get_transaction(), txn::LockMode::kShared).find_database(name);
}

Database SchemaChange::get_database(std::string_view name) {
  std::optional<Database> database = find_database(name);
  if (!database) {
    throw_error(ErrorNumber::kUnknownDatabase, "Unknown database '{}'", name);
  }
  return std::move(*database);
}

TablePtr SchemaChange::find_temporary_table(const QualifiedName& name) const {
  const auto match = std::ranges::find_if(temporary_tables_, [&name](const TablePtr& table) {
    return get_qualified_name(*table) == name;
  });
  return match != temporary_tables_.end() ? *match : nullptr;
}

// A session under LOCK TABLES may need the name, so its end is awaited first, holding nothing. A
// brief statement waits with the lock that it needs, which is granted before those of waiting
// writes.
void SchemaChange::wait_for_lock_tables(const QualifiedName& name) {
  txn::Transaction& statement_transaction = get_transaction();
  const Table* cached = context_.get_catalog().find_table(name.database, name.name);
  if (cached == nullptr) {
    return;
  }
  const txn::Space space = get_lock_space(*cached);
  context_.get_transactions().run_batch([&](txn::Transaction& batch) {
    Result<void> result =
        batch.lock_space(space, txn::SpaceLockMode::kMetadata,
                         is_brief_ ? txn::LockWait::kNoWait : txn::LockWait::kWait);
    if (is_brief_ && result.has_error(ErrorCode::kLockTimeout)) {
      result = statement_transaction.lock_space(space, txn::SpaceLockMode::kExclusive);
    }
    get_or_throw(std::move(result));
  });
}

TablePtr SchemaChange::lock_name(const QualifiedName& name) {
  wait_for_lock_tables(name);
  return find_locked_table(get_transaction(), name);
}

// A table's links are known only once its name is locked. Each attempt therefore locks `names` in a
// batch, and releases them if it finds further links. The statement shares the batch's lock group,
// so it takes over the final set without a wait.
void SchemaChange::lock_linked_names(const QualifiedName& name, std::set<QualifiedName> names) {
  txn::Transaction& statement_transaction = get_transaction();
  for (bool is_complete = false; !is_complete;) {
    context_.get_transactions().run_batch([&](txn::Transaction& batch) {
      lock_names(batch, names);
      const std::size_t locked_count = names.size();
      if (const TablePtr table = find_locked_table(batch, name)) {
        names.insert(table->child_tables.begin(), table->child_tables.end());
        for (const ForeignKeyDefinition& foreign_key : table->definition->foreign_keys) {
          names.insert(get_parent_name(name.database, foreign_key));
        }
      }
      is_complete = names.size() == locked_count;
      if (is_complete) {
        lock_names(statement_transaction, names);
      }
    });
  }
}

TablePtr SchemaChange::lock_table(const QualifiedName& name) {
  TablePtr table = lock_name(name);
  if (table != nullptr) {
    exclude_writers(*table);
  }
  return table;
}

TablePtr SchemaChange::lock_target(const QualifiedName& name,
                                   std::span<const ast::TableChange> changes) {
  bool is_locked = false;
  bool is_writable = table_locks_.empty();
  for (const TableLock& lock : table_locks_) {
    is_locked |= lock.table == name;
    is_writable |= lock.table == name && lock.is_write;
  }
  if (!is_writable) {
    throw_table_lock_error(name.name, is_locked);
  }
  std::set<QualifiedName> names{name};
  for (const ast::TableChange& change : changes) {
    // A parent in another database is locked later, after the check of the login's privileges.
    const ast::TableName* parent = change.foreign_key ? &change.foreign_key->parent : nullptr;
    if (parent != nullptr && (parent->database.empty() || parent->database == name.database)) {
      names.insert({name.database, std::string(parent->name)});
    }
  }
  wait_for_lock_tables(name);
  lock_linked_names(name, std::move(names));
  return find_locked_table(get_transaction(), name);
}

TablePtr SchemaChange::get_target(const QualifiedName& name, Privileges privileges, bool if_exists,
                                  std::span<const ast::TableChange> changes) {
  get_transaction();
  if (TablePtr table = find_temporary_table(name)) {
    return table;
  }
  context_.get_session_login().require_table_privileges(name.database, name.name, privileges);
  TablePtr table = lock_target(name, changes);
  if (table == nullptr) {
    context_.report_failure(if_exists, ErrorNumber::kNoSuchTable,
                            fmt::format("Table '{}.{}' doesn't exist", name.database, name.name));
  }
  return table;
}

Table SchemaChange::make_table(const Database& database) const {
  return {.database_name = database.name,
          .database = database.id,
          .creation_time = context_.get_start_time() / kMicrosecondsPerSecond};
}

void SchemaChange::allocate_spaces(Table& table) {
  std::vector<SpaceId> spaces(count_spaces(*table.definition));
  for (SpaceId& space : spaces) {
    space = get_or_throw(get_transaction(table).create_space(table.database)).id;
  }
  assign_spaces(table, std::move(spaces));
}

void SchemaChange::drop_spaces(const Table& table, const Table* successor) {
  if (!is_base_table(&table)) {
    return;
  }
  std::set<SpaceId> spaces = list_spaces(table);
  if (!table.is_temporary()) {
    const std::vector<SpaceId> pending = get_store().exchange_pending_spaces(table, {});
    spaces.insert(pending.begin(), pending.end());
    replaced_tables_.insert(table.get_row_space());
  }
  if (successor != nullptr && successor->database == table.database) {
    spaces.erase(successor->row_space);
    for (const SpaceId space : successor->index_spaces) {
      spaces.erase(space);
    }
  }
  for (const SpaceId space : spaces) {
    get_or_throw(get_transaction(table).drop_space({table.database, space}));
  }
}

void SchemaChange::exclude_writers(const Table& table) {
  if (is_base_table(&table) && !table.is_temporary()) {
    get_or_throw(get_transaction().lock_space(table.get_row_space(), txn::SpaceLockMode::kUpdate));
  }
}

void SchemaChange::exclude_readers(const Table& table) {
  if (!table.is_temporary()) {
    get_or_throw(
        get_transaction().lock_space(get_lock_space(table), txn::SpaceLockMode::kExclusive));
  }
}

void SchemaChange::put_table(Table table) {
  if (table.is_temporary()) {
    context_.get_settings_store().require_settings_space(
        estimate_definition_bytes(*table.definition));
    temporary_tables_.push_back(std::make_shared<const Table>(table));
    changes_session_ = true;
    return;
  }
  table.valid_after = get_transaction().get_latest_sequence();
  get_store().put_table(table);
  schedule_pruning(table);
  annotate(table.database);
}

void SchemaChange::schedule_pruning(const Table& new_version) {
  const DatabaseId database = new_version.database;
  const std::uint64_t catalog_bytes =
      get_transaction().get_space_statistics({database, txn::kCatalogSpace}).byte_count;
  if (catalog_bytes > kRetainedVersionBytes &&
      catalog_bytes % kPruningIntervalBytes + encode_table(new_version).size() >=
          kPruningIntervalBytes) {
    pruned_databases_.insert(database);
  }
}

void SchemaChange::erase_table(const Table& table) {
  if (table.is_temporary()) {
    require_table_unused(table, context_.get_frame().invoker);
    std::erase(temporary_tables_, find_temporary_table(get_qualified_name(table)));
    changes_session_ = true;
    return;
  }
  exclude_readers(table);
  get_store().erase_table(table);
  annotate(table.database);
}

void SchemaChange::transfer_table_locks(const Table& old_table, const Table* new_table) {
  const QualifiedName old_name = get_qualified_name(old_table);
  const auto is_old = [&old_name](const TableLock& lock) { return lock.table == old_name; };
  if (old_table.is_temporary() || std::ranges::none_of(table_locks_, is_old)) {
    return;
  }
  changes_session_ = true;
  if (new_table == nullptr) {
    std::erase_if(table_locks_, is_old);
    dropped_table_locks_.push_back(get_lock_space(old_table));
    return;
  }
  for (TableLock& lock : table_locks_) {
    if (is_old(lock)) {
      lock.table = get_qualified_name(*new_table);
      lock.alias = lock.alias == old_name.name ? lock.table.name : lock.alias;
    }
  }
  get_or_throw(context_.get_transactions().get_session_transaction().lock_space(
      get_lock_space(*new_table), txn::SpaceLockMode::kExclusive));
}

void SchemaChange::commit(const ExecutionResult& result) {
  for (const DatabaseId database : pruned_databases_) {
    // The change log would have no image of a version that this statement has written.
    CatalogStore committed_store(context_.get_catalog_transaction(), txn::LockMode::kNone);
    get_store().erase_versions(
        database, committed_store.list_obsolete_versions(database, kRetainedVersionBytes));
  }
  if (!annotations_.empty()) {
    const Charset charset = context_.get_dialect().charset;
    const std::string_view text =
        convert_charset(statement_.text, is_code_page(charset) ? charset : Charset::kBinary,
                        Charset::kUtf8mb4, context_.get_arena())
            .text;
    if ((annotations_.size() - 1) * text.size() > kMaxRepeatedTextBytes) {
      throw_error(ErrorNumber::kUserLimitReached,
                  "The statement is too long for the change logs of all its databases: "
                  "statement_bytes={} database_count={} limit_bytes={}",
                  text.size(), annotations_.size(), kMaxRepeatedTextBytes);
    }
    for (auto& [database, annotation] : annotations_) {
      annotation.statement = text;
      get_or_throw(get_transaction().set_annotation(database, encode_annotation(annotation)));
    }
    context_.get_transactions().note_base_table_write();
  }
  if (changes_session_) {
    context_.get_transactions().note_session_table_change();
  }
  const ScopedValue describe_result(context_.get_commit_description().result, &result);
  const ScopedValue describe_tables(context_.get_commit_description().temporary_tables,
                                    &std::as_const(temporary_tables_));
  context_.get_transactions().finish_statement();
  if (changes_session_) {
    if (context_.get_transactions().is_nested()) {
      context_.get_settings_store().save_nested_settings();
    }
    SessionSettings& settings = context_.change_settings();
    settings.temporary_tables = std::move(temporary_tables_);
    settings.table_locks = std::move(table_locks_);
    context_.get_transactions().unlock_dropped_tables(dropped_table_locks_);
  }
}

}  // namespace tenantdb::sql
