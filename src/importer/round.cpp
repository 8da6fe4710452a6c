#include "importer/round.h"

#include <algorithm>

#include "importer/destination/definitions.h"
#include "importer/destination/program_check.h"
#include "importer/source/session_defaults.h"
#include "importer/switchover.h"
#include "importer/table_comparison.h"
#include "importer/table_copy.h"

namespace tenantdb::importer {
namespace {

auto make_runner(Connection& connection) {
  return [&connection](std::string_view text) { return connection.execute(text); };
}

Result<void> replace_logins(ImportTarget& target, Connection& destination,
                            const std::vector<Login>& logins) {
  std::vector<std::string>& created = target.get_record().created_logins;
  for (const std::string& name : std::exchange(created, {})) {
    if (std::ranges::count(logins, name, &Login::quoted_name) == 0) {
      TDB_TRY(destination.execute("DROP USER IF EXISTS " + name));
    }
  }
  std::ranges::transform(logins, std::back_inserter(created), &Login::quoted_name);
  TDB_TRY(target.store_record(Phase::kCopying));
  for (const Login& login : logins) {
    TDB_TRY(create_login(make_runner(destination), login));
  }
  return {};
}

// Leaves the destination with only those tables that the binlog can bring up to date.
Result<void> drop_outdated_objects(ImportContext& context, const Schema& schema,
                                   const BinlogPosition& schema_position) {
  Connection& destination = context.destination.front();
  TDB_ASSIGN(const BinlogPosition end, read_end_position(context.source.front()));
  // A reset that has left all stored positions in the past is found by the comparison.
  const bool is_binlog_reset = context.state.get_applied_position() > end;
  TDB_TRY(context.state.remove_tables(destination, schema, [&](const Table& table) {
    const CopiedTable* copy = context.state.find_table(table.name);
    return is_binlog_reset || copy == nullptr || copy->has_position_after(end) ||
           copy->definition_hash != table.definition_hash;
  }));
  if (!context.state.has_tables()) {
    TDB_TRY(context.state.commit_position(destination, schema_position));
  }
  TDB_ASSIGN(const auto objects, list_stored_objects(destination, context.databases));
  for (const StoredObject& object : objects) {
    TDB_TRY(destination.execute(fmt::format("DROP {} {}", object.kind, object.name.to_quoted())));
  }
  TDB_ASSIGN(const auto tables, list_tables(destination, context.databases));
  for (const ObjectName& name : tables) {
    if (context.state.find_table(name) == nullptr) {
      TDB_TRY(destination.execute("DROP TABLE " + name.to_quoted()));
    }
  }
  return {};
}

// Returns the tables that it has created.
Result<std::vector<const Table*>> create_missing_tables(ImportContext& context,
                                                        const Schema& schema) {
  std::vector<const Table*> tables;
  for (const auto& [name, table] : schema.tables) {
    if (context.state.find_table(name) == nullptr) {
      tables.push_back(&table);
    }
  }
  // A new table records this variable for its expressions.
  TDB_ASSIGN(const Row increment,
             context.source.front().query_row("SELECT @@global.div_precision_increment"));
  const auto create_in_database = [&](std::size_t worker_index, std::size_t index) -> Result<void> {
    const auto run = make_runner(context.destination[worker_index]);
    TDB_TRY(run("SET div_precision_increment = " + increment.front()));
    TDB_TRY(create_database(run, schema.databases[index]));
    for (const Table* table : tables) {
      if (table->name.database == schema.databases[index].name) {
        TDB_TRY(create_table(run, *table));
      }
    }
    return {};
  };
  TDB_TRY(run_on_workers(context.destination.size(), schema.databases.size(), create_in_database));
  return tables;
}

}  // namespace

Result<bool> run_round(const ImportOptions& options, ImportContext& context, ImportTarget& target,
                       Connection& control, TableLock& lock, CopyTotals& totals) {
  Connection& destination = context.destination.front();
  context.progress.begin_phase("defining", 0);
  TDB_ASSIGN(const BinlogContinuity continuity, BinlogContinuity::start(control));
  TDB_ASSIGN(const BinlogPosition schema_position, read_snapshot_position(control));
  TDB_ASSIGN(const GrantTables grants, GrantTables::read(control));
  TDB_ASSIGN(SourceAccount account,
             read_account(control, grants, options.scope, options.max_locked_bytes));
  check_program_bodies(account);  // A program can be newer than the import's check.
  TDB_TRY(account.findings.require_no_blockers());
  TDB_TRY(replace_logins(target, destination, account.logins.other_logins));
  TDB_TRY(drop_outdated_objects(context, account.schema, schema_position));
  TDB_ASSIGN(const auto tables, create_missing_tables(context, account.schema));

  TDB_ASSIGN(const std::uint64_t copied_bytes, copy_tables(context, tables, schema_position));
  totals.copied_bytes += copied_bytes;
  totals.copied_table_count += tables.size();

  BinlogApplier applier(context, account.schema, schema_position, continuity, control);
  TDB_ASSIGN(const std::uint64_t row_count, compare_tables(context, account.schema, applier));
  totals.compared_row_count += row_count;

  Switchover switchover({context, applier, target, control, options.scope, account});
  if (Result<bool> is_complete = switchover.catch_up(); !is_complete || !*is_complete) {
    return is_complete;
  }
  // Events may need the default time zone.
  TDB_ASSIGN(const std::string defaults, read_session_defaults(control, options.system_time_zone));
  TDB_TRY(destination.execute(defaults));
  if (const std::vector<Error> failures = create_stored_objects(make_runner(destination), account);
      !failures.empty()) {
    return failures.front();
  }
  return options.stops_before_switch ? true : switchover.run(lock);
}

}  // namespace tenantdb::importer
