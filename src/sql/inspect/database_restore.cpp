#include "sql/inspect/database_restore.h"

#include <algorithm>
#include <map>

#include "sql/catalog/annotation.h"
#include "sql/catalog/catalog_store.h"
#include "sql/catalog/stored_form.h"
#include "sql/ddl/names.h"
#include "sql/inspect.h"
#include "sql/inspect/catch_errors.h"
#include "sql/inspect/program_qualifiers.h"
#include "sql/inspect/restored_events.h"
#include "sql/inspect/space_differences.h"
#include "sql/parser/printer.h"
#include "sql/show/information_schema.h"
#include "txn/reservation_row.h"

namespace tenantdb::sql {
namespace {

// Other statements queue behind a waiting restore, so it gives up sooner than they do.
constexpr Duration kLockTimeout = 10s;
constexpr int kMaxAttemptCount = 100;
constexpr std::uint64_t kKeysPerCancellationCheck = 4096;

// One name's table or view. Either pointer may be null.
struct TablePair {
  // Otherwise the live table is removed, and the source's is created in new spaces.
  bool has_same_definition() const {
    return source && live && source->definition == live->definition;
  }

  TablePtr source;
  TablePtr live;
};

struct DatabasePair {
  std::optional<Database> source;
  std::optional<Database> live;
  std::map<std::string, TablePair> tables;
};

// The row space comes first. A view has none.
std::vector<txn::Space> list_spaces(const Table& table) {
  if (table.definition->kind != TableKind::kBase) {
    return {};
  }
  std::vector<txn::Space> spaces{table.get_row_space()};
  for (const SpaceId space : table.index_spaces) {
    if (space != table.row_space) {
      spaces.push_back({table.database, space});
    }
  }
  return spaces;
}

// Visits the databases and tables of `snapshot` that `options` selects, each database first.
void visit_selection(const engine::Snapshot& snapshot, const DatabaseRestoreOptions& options,
                     absl::FunctionRef<void(const Database&)> visit_database,
                     absl::FunctionRef<void(const TablePtr&)> visit_table) {
  const auto databases =
      open_space_cursor(snapshot, {kSystemDatabase, txn::kCatalogSpace}, kDatabaseKeyPrefix);
  while (get_or_throw(databases->next())) {
    const Database database = decode_database(databases->value());
    if (database.name != options.database_name.value_or(database.name)) {
      continue;
    }
    visit_database(database);
    const auto tables =
        open_space_cursor(snapshot, {database.id, txn::kCatalogSpace}, kTableKeyPrefix);
    while (get_or_throw(tables->next())) {
      const auto table = std::make_shared<const Table>(decode_table(tables->value(), database));
      if (table->definition->name == options.table_name.value_or(table->definition->name)) {
        visit_table(table);
      }
    }
  }
}

// Compares the tables that keep their spaces with their earlier state, without any lock.
void find_differences(const engine::Snapshot& source, const engine::Snapshot& live,
                      const DatabaseRestoreOptions& options, SpaceDifferences& differences) {
  std::map<std::pair<std::string, std::string>, TablePair> tables;
  for (const auto side : {&TablePair::source, &TablePair::live}) {
    visit_selection(
        side == &TablePair::source ? source : live, options, [](const Database&) {},
        [&](const TablePtr& table) {
          tables[{table->database_name, table->definition->name}].*side = table;
        });
  }
  std::uint64_t key_count = 0;
  const auto check_cancelled = [&] {
    if (++key_count % kKeysPerCancellationCheck == 0) {
      get_or_throw(options.check_not_cancelled());
    }
  };
  for (const auto& [name, pair] : tables) {
    if (pair.has_same_definition()) {
      const std::vector<txn::Space> source_spaces = list_spaces(*pair.source);
      const std::vector<txn::Space> live_spaces = list_spaces(*pair.live);
      for (std::size_t index = 0; index < live_spaces.size(); ++index) {
        differences.compare_spaces(source_spaces.at(index), live, live_spaces[index],
                                   check_cancelled);
      }
    }
  }
}

void require_unqualified_names(const ProgramDefinition& program, const std::string& database) {
  if (has_database_qualifier(program, database)) {
    throw_storage_error(make_error(
        ErrorCode::kFailedPrecondition,
        "program={} has names with the qualifier {}, so its clone would use the original's data; "
        "remove that qualifier",
        program.name, quote_identifier(database)));
  }
}

// One transaction that restores the databases. Methods throw SqlError.
class RestoreAttempt {
 public:
  // `deadlock_counts` outlives the attempt, and orders the table locks of the next one.
  RestoreAttempt(txn::Transaction& transaction, const RestoreSource& source,
                 const DatabaseRestoreOptions& options, SpaceDifferences& differences,
                 std::map<txn::Space, int>& deadlock_counts)
      : transaction_(transaction),
        store_(transaction, txn::LockMode::kExclusive),
        source_(source),
        options_(options),
        differences_(differences),
        deadlock_counts_(deadlock_counts) {}

  Sequence run(Runtime& runtime, txn::Account& account, const txn::CommitLimits& limits) {
    differences_.follow_commits();
    get_or_throw(transaction_.begin_statement({.lock_timeout = kLockTimeout}));
    read_source_catalog();
    options_.clone_name ? lock_clone_name() : lock_live_catalog();
    lock_live_tables();
    const Sequence previous_sequence = transaction_.get_latest_sequence();
    get_or_throw(account.wait_until_applied(previous_sequence, runtime.now() + kLockTimeout));
    live_snapshot_ = get_or_throw(account.get_snapshot());
    differences_.follow_commits();
    time_ = runtime.get_wall_time();
    for (const auto& [name, database] : databases_) {
      database.source ? restore_database(database) : remove_database(database);
    }
    set_annotation(kSystemDatabase);
    get_or_throw(options_.check_not_cancelled());
    get_or_throw(transaction_.commit(limits));
    return previous_sequence;
  }

 private:
  void require_source_space(txn::Space space, std::string_view name) const {
    if (source_.missing_spaces.contains(space)) {
      throw_storage_error(make_error(
          ErrorCode::kFailedPrecondition,
          "{} has been dropped, truncated or rebuilt since sequence={}, and the retained history "
          "lacks its contents; pass an earlier --snapshot",
          name, to_number(source_.sequence)));
    }
  }

  void read_source_catalog() {
    visit_selection(
        source_.snapshot, options_,
        [this](const Database& database) {
          require_source_space({database.id, txn::kCatalogSpace}, database.name);
          databases_[database.name].source = database;
        },
        [this](const TablePtr& table) {
          for (const txn::Space space : list_spaces(*table)) {
            require_source_space(space, table->database_name + "." + table->definition->name);
          }
          databases_[table->database_name].tables[table->definition->name].source = table;
        });
    if (databases_.empty() && (options_.table_name || options_.clone_name)) {
      throw_storage_error(make_error(ErrorCode::kNotFound,
                                     "no such database at sequence={}: name={}",
                                     to_number(source_.sequence), *options_.database_name));
    }
  }

  void lock_clone_name() {
    validate_name(*options_.clone_name, "database", ErrorNumber::kWrongDatabaseName);
    if (is_information_schema(*options_.clone_name) || store_.find_database(*options_.clone_name)) {
      throw_storage_error(make_error(ErrorCode::kAlreadyExists, "the database exists: name={}",
                                     *options_.clone_name));
    }
  }

  // Every DDL statement locks its database's entry, so these locks exclude all of them.
  void lock_live_catalog() {
    std::vector<Database> databases;
    if (!options_.database_name) {
      databases = store_.list_databases();
    } else if (const auto database = store_.find_database(*options_.database_name)) {
      require_independent_database(*database);
      databases.push_back(*database);
    } else if (databases_.empty()) {
      throw_storage_error(
          make_error(ErrorCode::kNotFound, "no such database: name={}", *options_.database_name));
    }
    for (const Database& database : databases) {
      DatabasePair& pair = databases_[database.name];
      pair.live = database;
      for (const TablePtr& table : store_.list_tables(database)) {
        if (is_selected(*table)) {
          pair.tables[table->definition->name].live = table;
        }
      }
      if (options_.table_name) {
        require_free_trigger_names(pair);
      }
    }
    if (options_.table_name && databases_.begin()->second.tables.empty()) {
      throw_storage_error(make_error(ErrorCode::kNotFound, "no such table: name={}.{}",
                                     *options_.database_name, *options_.table_name));
    }
  }

  bool is_selected(const Table& table) const {
    return table.definition->name == options_.table_name.value_or(table.definition->name);
  }

  void require_free_trigger_names(const DatabasePair& pair) {
    const auto table = pair.tables.find(*options_.table_name);
    if (table == pair.tables.end() || !table->second.source) {
      return;
    }
    for (const ProgramDefinitionPtr& trigger : table->second.source->triggers) {
      if (const auto holder = store_.find_trigger_table(pair.live->id, trigger->name);
          holder && holder != options_.table_name) {
        throw_storage_error(make_error(
            ErrorCode::kFailedPrecondition,
            "trigger={} now belongs to table={}; restore without --table", trigger->name, *holder));
      }
    }
  }

  // Restoring only one side of a foreign key could leave rows without their parents. A clone would
  // constrain the parents of its original.
  void require_independent_database(const Database& database) {
    const auto is_outside = [&](const std::string& database_name, const std::string& table_name) {
      return (!database_name.empty() && database_name != database.name) ||
             table_name != options_.table_name.value_or(table_name);
    };
    for (const TablePtr& table : store_.list_tables(database)) {
      const bool has_child = std::ranges::any_of(
          table->child_tables,
          [&](const QualifiedName& child) { return is_outside(child.database, child.name); });
      const bool has_parent = std::ranges::any_of(
          table->definition->foreign_keys, [&](const ForeignKeyDefinition& key) {
            return is_outside(key.parent_database, key.parent_table);
          });
      if (is_selected(*table) && (has_child || has_parent)) {
        throw_storage_error(
            make_error(ErrorCode::kFailedPrecondition, "a foreign key links {}.{} with another {}",
                       *options_.database_name, table->definition->name,
                       options_.clone_name   ? "database, so it cannot be cloned"
                       : options_.table_name ? "table; restore without --table"
                                             : "database; restore without --database"));
      }
    }
  }

  // A deadlock at a table shows that the application locks it before those already locked.
  void lock_live_tables() {
    std::multimap<int, const TablePair*, std::greater<>> tables;
    for (const auto& [database_name, database] : databases_) {
      for (const auto& [name, table] : database.tables) {
        if (table.live && table.live->definition->kind == TableKind::kBase) {
          tables.emplace(deadlock_counts_[table.live->get_row_space()], &table);
        }
      }
    }
    for (const auto& [deadlock_count, table] : tables) {
      const txn::Space space = table->live->get_row_space();
      Result<void> result = transaction_.lock_space(space, table->has_same_definition()
                                                               ? txn::SpaceLockMode::kUpdate
                                                               : txn::SpaceLockMode::kExclusive);
      deadlock_counts_[space] += result.has_error(ErrorCode::kDeadlock) ? 1 : 0;
      get_or_throw(std::move(result));
    }
  }

  void restore_database(const DatabasePair& pair) {
    const std::uint64_t write_mark = transaction_.get_write_mark();
    Database database = *pair.source;
    database.id = pair.live ? pair.live->id : get_or_throw(transaction_.create_database());
    database.name = options_.clone_name.value_or(database.name);
    if (!options_.table_name || !pair.live) {
      store_.put_database(database);
    }
    for (const auto& [name, table] : pair.tables) {
      if (table.live && !table.has_same_definition()) {
        remove_table(*table.live);
      }
      if (table.source) {
        restore_rows(table, table.has_same_definition() ? *table.live
                                                        : create_table(*table.source, database));
      }
    }
    restore_programs(pair, database.id);
    const txn::Space row_id_space{pair.source->id, kRowIdCounterSpace};
    counters_.emplace_back(txn::Space{database.id, kRowIdCounterSpace},
                           std::max(source_.get_counter(row_id_space),
                                    source_.later_counters.get_counter(row_id_space)));
    raise_counters(transaction_.get_write_mark() != write_mark);
    if (options_.database_name) {
      require_independent_database(database);
    }
    if (transaction_.get_write_mark() != write_mark) {
      set_annotation(database.id);
    }
  }

  // The identifier remains, without a name or keys: a drop would discard the before images.
  void remove_database(const DatabasePair& pair) {
    const Database& database = *pair.live;
    for (const auto& [name, table] : pair.tables) {
      remove_table(*table.live);
    }
    set_annotation(database.id,
                   DroppedDatabase{database.name, store_.list_table_versions(
                                                      database, kMaxDroppedDefinitionBytes)});
    store_.erase_database(database);
    restore_programs(pair, database.id);
    replace_keys({database.id, txn::kCatalogSpace}, nullptr, kTableVersionKeyPrefix);
    replace_keys({database.id, txn::kCatalogSpace}, nullptr, kPrunedSequenceKey);
  }

  // Call it after the tables, since a trigger may have moved between two of them.
  void restore_programs(const DatabasePair& pair, DatabaseId database) {
    for (const auto& [name, table] : pair.tables) {
      if (table.has_same_definition()) {
        Table restored = *table.live;
        restored.triggers = table.source->triggers;
        if (encode_table(restored) != encode_table(*table.live)) {
          store_.put_table(restored);
        }
      }
    }
    for (const auto& [name, table] : pair.tables) {
      if (table.source) {
        store_.put_trigger_names(database, *table.source);
      }
    }
    if (options_.table_name) {
      return end_event_runs(transaction_, database);
    }
    if (options_.clone_name) {
      return clone_programs(pair, database);
    }
    const auto programs =
        pair.source ? open_space_cursor(source_.snapshot, {pair.source->id, txn::kCatalogSpace},
                                        kProgramKeyPrefix)
                    : nullptr;
    replace_keys({database, txn::kCatalogSpace}, programs.get(), kProgramKeyPrefix);
    reschedule_events(transaction_, database, time_, /*keeps_due_times=*/true);
  }

  // A clone does nothing by itself, and nothing in it reaches its original.
  void clone_programs(const DatabasePair& pair, DatabaseId database) {
    for (const auto& [name, table] : pair.tables) {
      for (const ProgramDefinitionPtr& trigger : table.source->triggers) {
        require_unqualified_names(*trigger, pair.source->name);
      }
    }
    const auto programs = open_space_cursor(source_.snapshot, {pair.source->id, txn::kCatalogSpace},
                                            kProgramKeyPrefix);
    while (get_or_throw(programs->next())) {
      ProgramDefinition program = *decode_program(programs->value());
      require_unqualified_names(program, pair.source->name);
      if (program.kind == ProgramKind::kEvent) {
        program.schedule.status = EventStatus::kDisabled;
      }
      store_.put_program(database, program);
    }
  }

  Table create_table(const Table& source, const Database& database) {
    Table table = source;
    table.database = database.id;
    table.database_name = database.name;
    table.valid_after = transaction_.get_latest_sequence();
    std::map<SpaceId, SpaceId> new_spaces;
    for (const txn::Space space : list_spaces(source)) {
      new_spaces[space.id] = get_or_throw(transaction_.create_space(database.id)).id;
    }
    table.row_space = new_spaces[source.row_space];
    for (SpaceId& space : table.index_spaces) {
      space = new_spaces.at(space);
    }
    store_.put_table(table);
    return table;
  }

  void remove_table(const Table& table) {
    for (const txn::Space space : list_spaces(table)) {
      replace_keys(space, nullptr);
    }
    for (const SpaceId space : store_.exchange_pending_spaces(table, {})) {
      get_or_throw(transaction_.drop_space({table.database, space}));
    }
    store_.erase_table(table);
  }

  // Requires: `target` has the definition of `pair.source`.
  void restore_rows(const TablePair& pair, const Table& target) {
    const std::vector<txn::Space> source_spaces = list_spaces(*pair.source);
    const std::vector<txn::Space> target_spaces = list_spaces(target);
    TDB_CHECK(source_spaces.size() == target_spaces.size(),
              "tables with one definition differ in their number of spaces");
    if (target_spaces.empty()) {
      return;
    }
    for (std::size_t index = 0; index < target_spaces.size(); ++index) {
      const txn::Space space = target_spaces[index];
      get_or_throw(transaction_.lock_space(space, txn::SpaceLockMode::kUpdate));
      if (!differences_.visit_candidates(
              source_spaces[index], live_snapshot_, space,
              [&](const KeyDifference& key) { write_key(space, key); })) {
        replace_keys(space, open_space_cursor(source_.snapshot, source_spaces[index]).get());
      }
    }
    counters_.emplace_back(target.get_row_space(),
                           source_.get_counter(pair.source->get_row_space()));
    const bool has_live_counter = pair.live && pair.live->definition->find_auto_increment_column();
    for (const txn::Space space : source_.later_counters.list_row_spaces(*pair.source)) {
      counters_.emplace_back(target.get_row_space(), source_.later_counters.get_counter(space));
      // The live counter is exact, whereas a reservation extends beyond the issued values.
      if (!has_live_counter || space != pair.live->get_row_space()) {
        counters_.emplace_back(target.get_row_space(), read_last_reservation(space));
      }
    }
    if (has_live_counter) {
      counters_.emplace_back(target.get_row_space(),
                             get_or_throw(transaction_.get_counter(pair.live->get_row_space())));
    }
  }

  // Covers the values that clients have seen in transactions that did not commit.
  std::uint64_t read_last_reservation(txn::Space space) const {
    const std::optional<std::uint64_t> later = source_.later_counters.find_reservation(space);
    return std::max(later ? *later : get_or_throw(txn::read_reservation(source_.snapshot, space)),
                    get_or_throw(txn::read_reservation(live_snapshot_, space)));
  }

  // Writes the differences that make the keys of `space` under `prefix` equal to those of `source`.
  // A null `source` is empty.
  void replace_keys(txn::Space space, engine::Cursor* source, std::string_view prefix = {}) {
    get_or_throw(transaction_.lock_space(space, txn::SpaceLockMode::kUpdate));
    visit_key_pairs(*open_space_cursor(live_snapshot_, space, prefix), source,
                    [&](const KeyDifference& key) { write_key(space, key); });
  }

  void write_key(txn::Space space, const KeyDifference& key) {
    if (key.live != key.source) {
      get_or_throw(transaction_.write(space, key.key, key.live, key.source));
    }
    if (++compared_key_count_ % kKeysPerCancellationCheck == 0) {
      get_or_throw(options_.check_not_cancelled());
    }
  }

  // A counter's value may come from a statement that never committed, so restored rows always store
  // it. An unchanged database with sufficient counters gets no change log record.
  void raise_counters(bool is_database_changed) {
    for (const auto& [space, minimum] : std::exchange(counters_, {})) {
      if (minimum > (is_database_changed ? 0 : get_or_throw(transaction_.get_counter(space)))) {
        get_or_throw(transaction_.raise_counter(space, minimum));
      }
    }
  }

  void set_annotation(DatabaseId database, std::optional<DroppedDatabase> dropped = {}) {
    const std::string action =
        options_.clone_name ? fmt::format("CLONE {} AT", quote_identifier(*options_.database_name))
                            : "RESTORE TO";
    get_or_throw(transaction_.set_annotation(
        database,
        encode_annotation({fmt::format("{} SEQUENCE {}", action, to_number(source_.sequence)),
                           std::move(dropped)})));
  }

  txn::Transaction& transaction_;
  CatalogStore store_;
  const RestoreSource& source_;
  const DatabaseRestoreOptions& options_;
  SpaceDifferences& differences_;
  std::map<txn::Space, int>& deadlock_counts_;
  std::map<std::string, DatabasePair> databases_;
  engine::Snapshot live_snapshot_;
  WallTime time_;                                               // Of `live_snapshot_`.
  std::vector<std::pair<txn::Space, std::uint64_t>> counters_;  // Minima in the current database.
  std::uint64_t compared_key_count_ = 0;
};

}  // namespace

Result<Sequence> restore_databases(Runtime& runtime, txn::Account& account,
                                   const RestoreSource& source,
                                   const DatabaseRestoreOptions& options) {
  TDB_ASSIGN(const auto transactions, account.get_transactions());
  TDB_ASSIGN(engine::Snapshot live, account.get_snapshot());
  TDB_TRY(account.wait_until_applied(live.get_sequence(), runtime.now() + kLockTimeout));
  SpaceDifferences differences(account, source.snapshot, live);
  txn::CommitLimits limits;
  if (options.clone_name) {
    TDB_ASSIGN(const AccountLimits account_limits, get_account_limits(*transactions));
    limits.max_data_bytes =
        account_limits.max_storage_bytes.value_or(options.default_storage_limit);
  } else {
    TDB_TRY(catch_errors([&] { find_differences(source.snapshot, live, options, differences); }));
  }
  live = {};
  std::map<txn::Space, int> deadlock_counts;
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    TDB_TRY(options.check_not_cancelled());
    const auto transaction = transactions->begin({.is_single_statement = true});
    Result<Sequence> result = catch_errors([&] {
      return RestoreAttempt(*transaction, source, options, differences, deadlock_counts)
          .run(runtime, account, limits);
    });
    if (result.has_error(ErrorCode::kLockTimeout)) {
      break;
    }
    if (!result.has_error(ErrorCode::kDeadlock)) {
      return result;
    }
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "the account's transactions keep its tables locked, and nothing has been "
                    "restored; run `account suspend` first");
}

}  // namespace tenantdb::sql
