#include "sql/catalog/catalog_store.h"

#include <absl/functional/function_ref.h>

#include <set>

#include "sql/catalog/stored_form.h"
#include "sql/preemption.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

txn::Space get_catalog_space(DatabaseId database) {
  return {database, txn::kCatalogSpace};
}

std::string make_key(std::string_view prefix, std::string_view name) {
  return std::string(prefix).append(name);
}

void scan_prefix(txn::Transaction& transaction, DatabaseId database, std::string_view prefix,
                 txn::ReadOptions options, absl::FunctionRef<void(const txn::Cursor&)> visit) {
  const std::string end = txn::get_prefix_end(prefix);
  const auto cursor = transaction.open_cursor(get_catalog_space(database), {prefix, end},
                                              txn::Direction::kForward, options);
  while (get_or_throw(cursor->next())) {
    poll_input(cursor->key().size() + cursor->value().size());
    visit(*cursor);
  }
}

}  // namespace

std::optional<Database> CatalogStore::find_database(std::string_view name) {
  std::string buffer;
  const auto value =
      get_or_throw(transaction_.get(get_catalog_space(kSystemDatabase),
                                    make_key(kDatabaseKeyPrefix, name), buffer, read_options_));
  if (!value) return std::nullopt;
  return decode_database(*value);
}

std::vector<Database> CatalogStore::list_databases() {
  std::vector<Database> databases;
  scan_prefix(
      transaction_, kSystemDatabase, kDatabaseKeyPrefix, read_options_,
      [&](const txn::Cursor& cursor) { databases.push_back(decode_database(cursor.value())); });
  return databases;
}

void CatalogStore::put_database(const Database& database) {
  write_entry(kSystemDatabase, make_key(kDatabaseKeyPrefix, database.name),
              encode_database(database));
  move_entries(kSystemDatabase, make_missing_database_prefix(database.name), database.id, "",
               kChildKeyPrefix);
}

void CatalogStore::erase_database(const Database& database) {
  for (const std::string& name : list_table_names(database))
    write_references(*find_table(database, name), false);
  move_entries(database.id, "", kSystemDatabase, make_missing_database_prefix(database.name),
               kChildKeyPrefix);
  write_entry(kSystemDatabase, make_key(kDatabaseKeyPrefix, database.name), std::nullopt);
}

void CatalogStore::lock_table_name(const Database& database, std::string_view name) {
  std::string buffer;
  get_or_throw(transaction_.get(get_catalog_space(database.id), make_key(kTableKeyPrefix, name),
                                buffer, read_options_));
}

TablePtr CatalogStore::find_table(const Database& database, std::string_view name) {
  std::string buffer;
  const auto value = get_or_throw(transaction_.get(
      get_catalog_space(database.id), make_key(kTableKeyPrefix, name), buffer, read_options_));
  return value ? make_table(database, *value) : nullptr;
}

std::vector<TablePtr> CatalogStore::list_tables(const Database& database) {
  std::vector<TablePtr> tables;
  visit_tables(database, [&](const TablePtr& table) { tables.push_back(table); });
  return tables;
}

void CatalogStore::visit_tables(const Database& database,
                                absl::FunctionRef<void(const TablePtr&)> visit,
                                absl::FunctionRef<bool(std::string_view)> is_name_selected) {
  scan_prefix(transaction_, database.id, kTableKeyPrefix, read_options_,
              [&](const txn::Cursor& cursor) {
                if (!is_name_selected(cursor.key().substr(kTableKeyPrefix.size()))) return;
                admit_input(cursor.value().size());
                visit(make_table(database, cursor.value()));
              });
}

std::vector<std::string> CatalogStore::list_table_names(const Database& database) {
  std::vector<std::string> names;
  scan_prefix(transaction_, database.id, kTableKeyPrefix, read_options_,
              [&](const txn::Cursor& cursor) {
                names.emplace_back(cursor.key().substr(kTableKeyPrefix.size()));
              });
  return names;
}

std::optional<std::vector<std::string>> CatalogStore::list_table_versions(const Database& database,
                                                                          std::size_t max_bytes) {
  std::vector<std::string> versions;
  std::size_t byte_count = 0;
  scan_prefix(transaction_, database.id, kTableVersionKeyPrefix, read_options_,
              [&](const txn::Cursor& cursor) {
                byte_count += cursor.value().size();
                if (byte_count <= max_bytes) versions.emplace_back(cursor.value());
              });
  if (byte_count > max_bytes) return std::nullopt;
  return versions;
}

std::vector<std::string> CatalogStore::list_obsolete_versions(DatabaseId database,
                                                              std::size_t retained_bytes) {
  std::set<std::string, std::less<>> current_keys;
  scan_prefix(transaction_, database, kTableKeyPrefix, read_options_,
              [&](const txn::Cursor& cursor) {
                const Table table = decode_table(cursor.value(), {.id = database});
                current_keys.insert(make_table_version_key(table.row_space, table.version));
                pass_preemption_point();
              });
  std::vector<std::string> keys;
  std::vector<std::size_t> sizes;
  scan_prefix(transaction_, database, kTableVersionKeyPrefix, read_options_,
              [&](const txn::Cursor& cursor) {
                if (!current_keys.contains(cursor.key())) {
                  keys.emplace_back(cursor.key());
                  sizes.push_back(cursor.value().size());
                }
                pass_preemption_point();
              });
  for (; !sizes.empty() && sizes.back() <= retained_bytes; sizes.pop_back())
    retained_bytes -= sizes.back();
  keys.resize(sizes.size());
  return keys;
}

void CatalogStore::erase_versions(DatabaseId database, const std::vector<std::string>& keys) {
  if (keys.empty()) return;
  // Locked first, so that its value never decreases.
  write_entry(database, kPrunedSequenceKey, "");
  std::string sequence;
  append_fixed(sequence, transaction_.get_latest_sequence());
  write_entry(database, kPrunedSequenceKey, sequence);
  for (const std::string& key : keys) {
    write_entry(database, key, std::nullopt);
    pass_preemption_point();
  }
}

std::vector<QualifiedName> CatalogStore::list_child_tables(const Database& database,
                                                           std::string_view parent_table) {
  std::vector<QualifiedName> children;
  scan_prefix(
      transaction_, database.id, make_child_tables_prefix(parent_table), read_options_,
      [&](const txn::Cursor& cursor) { children.push_back(decode_child_table_key(cursor.key())); });
  return children;
}

void CatalogStore::put_table(const Table& table) {
  erase_table(table);
  const std::string bytes = encode_table(table);
  write_entry(table.database, make_key(kTableKeyPrefix, table.definition->name), bytes);
  if (table.definition->kind == TableKind::kBase) {
    Table version = table;
    version.triggers.clear();  // A retained version only describes rows.
    write_entry(table.database, make_table_version_key(table.row_space, table.version),
                encode_table(version));
  }
  put_trigger_names(table.database, table);
  write_references(table, true);
}

void CatalogStore::erase_table(const Table& table) {
  const std::string key = make_key(kTableKeyPrefix, table.definition->name);
  std::string buffer;
  const auto stored = get_or_throw(transaction_.get(get_catalog_space(table.database), key, buffer,
                                                    {.lock = txn::LockMode::kExclusive}));
  if (!stored) return;
  const Table old_table = decode_table(*stored, {table.database_name, table.database});
  write_references(old_table, false);
  for (const ProgramDefinitionPtr& trigger : old_table.triggers) {
    write_entry(table.database, make_key(kTriggerKeyPrefix, trigger->name), std::nullopt);
  }
  write_entry(table.database, key, std::nullopt);
}

ProgramDefinitionPtr CatalogStore::find_program(DatabaseId database, ProgramKind kind,
                                                std::string_view name) {
  std::string buffer;
  const auto value = get_or_throw(transaction_.get(
      get_catalog_space(database), make_program_key(kind, name), buffer, read_options_));
  return value ? decode_program(*value) : nullptr;
}

std::vector<ProgramDefinitionPtr> CatalogStore::list_programs(DatabaseId database,
                                                              ProgramKind kind) {
  std::vector<ProgramDefinitionPtr> programs;
  visit_programs(database, kind,
                 [&](const ProgramDefinitionPtr& program) { programs.push_back(program); });
  return programs;
}

void CatalogStore::visit_programs(DatabaseId database, ProgramKind kind,
                                  absl::FunctionRef<void(const ProgramDefinitionPtr&)> visit) {
  scan_prefix(transaction_, database, make_program_prefix(kind), read_options_,
              [&](const txn::Cursor& cursor) { visit(decode_program(cursor.value())); });
}

void CatalogStore::put_program(DatabaseId database, const ProgramDefinition& program) {
  write_entry(database, make_program_key(program.kind, program.name), encode_program(program));
}

void CatalogStore::erase_program(DatabaseId database, ProgramKind kind, std::string_view name) {
  write_entry(database, make_program_key(kind, name), std::nullopt);
}

void CatalogStore::put_trigger_names(DatabaseId database, const Table& table) {
  for (const ProgramDefinitionPtr& trigger : table.triggers) {
    write_entry(database, make_key(kTriggerKeyPrefix, trigger->name), table.definition->name);
  }
}

std::optional<std::string> CatalogStore::find_trigger_table(DatabaseId database,
                                                            std::string_view trigger) {
  std::string buffer;
  return std::optional<std::string>(get_or_throw(transaction_.get(
      get_catalog_space(database), make_key(kTriggerKeyPrefix, trigger), buffer, read_options_)));
}

std::set<std::string> CatalogStore::list_trigger_tables(DatabaseId database) {
  std::set<std::string> names;
  scan_prefix(transaction_, database, kTriggerKeyPrefix, read_options_,
              [&](const txn::Cursor& cursor) { names.emplace(cursor.value()); });
  return names;
}

std::vector<SpaceId> CatalogStore::list_pending_spaces(const Table& table) {
  std::string buffer;
  ByteReader reader(get_or_throw(transaction_.get(get_catalog_space(table.database),
                                                  make_pending_spaces_key(table.row_space), buffer,
                                                  {.lock = txn::LockMode::kExclusive}))
                        .value_or(""));
  std::vector<SpaceId> spaces;
  while (!reader.empty()) spaces.push_back(reader.read_fixed<SpaceId>());
  if (!reader.ok())
    throw_error(ErrorNumber::kStorageError, "A list of pending spaces is truncated");
  return spaces;
}

std::vector<SpaceId> CatalogStore::exchange_pending_spaces(const Table& table,
                                                           const std::vector<SpaceId>& spaces) {
  std::vector<SpaceId> previous = list_pending_spaces(table);
  std::string value;
  for (const SpaceId space : spaces) append_fixed(value, space);
  write_entry(table.database, make_pending_spaces_key(table.row_space),
              spaces.empty() ? std::nullopt : txn::Transaction::OptionalValue(value));
  return previous;
}

void CatalogStore::write_entry(DatabaseId database, std::string_view key,
                               txn::Transaction::OptionalValue value) {
  const txn::Space space = get_catalog_space(database);
  std::string buffer;
  const auto before =
      get_or_throw(transaction_.get(space, key, buffer, {.lock = txn::LockMode::kExclusive}));
  if (before != value) get_or_throw(transaction_.write(space, key, before, value));
}

void CatalogStore::move_entries(DatabaseId source, std::string_view source_prefix,
                                DatabaseId target, std::string_view target_prefix,
                                std::string_view key_prefix) {
  std::vector<std::pair<std::string, std::string>> entries;
  scan_prefix(
      transaction_, source, make_key(source_prefix, key_prefix), read_options_,
      [&](const txn::Cursor& cursor) { entries.emplace_back(cursor.key(), cursor.value()); });
  for (const auto& [key, value] : entries) {
    write_entry(source, key, std::nullopt);
    write_entry(target, make_key(target_prefix, key.substr(source_prefix.size())), value);
  }
}

void CatalogStore::write_references(const Table& table, bool is_present) {
  const QualifiedName child{table.database_name, table.definition->name};
  for (const ForeignKeyDefinition& foreign_key : table.definition->foreign_keys) {
    DatabaseId parent_database = table.database;
    std::string key = make_child_table_key(foreign_key.parent_table, child);
    if (!foreign_key.parent_database.empty()) {
      const std::optional<Database> database = find_database(foreign_key.parent_database);
      parent_database = database ? database->id : kSystemDatabase;
      if (!database) key.insert(0, make_missing_database_prefix(foreign_key.parent_database));
    }
    write_entry(parent_database, key,
                is_present ? txn::Transaction::OptionalValue("") : std::nullopt);
  }
}

TablePtr CatalogStore::make_table(const Database& database, std::string_view bytes) {
  auto table = std::make_shared<Table>(decode_table(bytes, database));
  if (supports_foreign_keys(table->definition->engine)) {
    table->child_tables = list_child_tables(database, table->definition->name);
  }
  return table;
}

}  // namespace tenantdb::sql
