#include "importer/round.h"

#include <algorithm>

#include "importer/destination/definitions.h"
#include "importer/table_comparison.h"
#include "importer/table_copy.h"

namespace tenantdb::importer {
namespace {

using Clock = std::chrono::steady_clock;

// The switch starts once a pass over the binlog's backlog takes less than this.
constexpr Duration kMaxFinalPass = 100ms;
// The import fails if no pass has been the shortest for this long.
constexpr Duration kConvergenceTimeout = 60s;

// Leaves the destination with only those tables that the binlog can bring up to date.
Result<void> drop_outdated_objects(ImportContext& context, const Schema& schema,
                                   const BinlogPosition& schema_position, bool keeps_seal) {
  Connection& destination = context.destination.front();
  TDB_ASSIGN(const BinlogPosition end, read_end_position(context.source.front()));
  const bool is_binlog_reset = context.state.get_applied_position() > end;
  TDB_TRY(context.state.remove_tables(destination, schema, [&](const Table& table) {
    const CopiedTable* copy = context.state.find_table(table.name);
    return is_binlog_reset || copy == nullptr || copy->definition_hash != table.definition_hash;
  }));
  if (!context.state.has_tables()) {
    TDB_TRY(context.state.commit_position(destination, schema_position));
  }
  const auto drop_objects = [&](std::size_t worker_index, std::size_t index) -> Result<void> {
    Connection& connection = context.destination[worker_index];
    TDB_ASSIGN(const auto objects,
               list_stored_objects(connection, context.databases.subspan(index, 1)));
    for (const StoredObject& object : objects) {
      if (!keeps_seal || !object.is_fence_trigger()) {
        TDB_TRY(
            connection.execute(fmt::format("DROP {} {}", object.kind, object.name.to_quoted())));
      }
    }
    return {};
  };
  TDB_TRY(run_on_workers(context.destination.size(), context.databases.size(), drop_objects));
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
  const auto create_in_database = [&](std::size_t worker_index, std::size_t index) -> Result<void> {
    const auto run = make_runner(context.destination[worker_index]);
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

Result<void> Round::copy_and_compare(CopyTotals& totals, bool keeps_seal) {
  TDB_TRY(drop_outdated_objects(context_, schema_, schema_position_, keeps_seal));
  TDB_ASSIGN(const auto tables, create_missing_tables(context_, schema_));
  TDB_ASSIGN(const std::uint64_t copied_bytes, copy_tables(context_, tables, schema_position_));
  totals.copied_bytes += copied_bytes;
  totals.copied_table_count += tables.size();
  TDB_ASSIGN(const std::uint64_t row_count, compare_tables(context_, schema_, applier_));
  totals.compared_row_count += row_count;
  return {};
}

Result<BinlogPosition> Round::apply_whole_binlog() {
  TDB_ASSIGN(const BinlogPosition end, read_end_position(context_.source.front()));
  TDB_TRY(applier_.advance_to(end));
  return end;
}

Result<void> Round::create_objects(std::span<const StoredObject> objects) {
  const std::vector<Error> failures =
      create_stored_objects(make_runner(context_.destination.front()), objects);
  return failures.empty() ? Result<void>() : failures.front();
}

bool Round::is_complete() const {
  return !applier_.is_schema_outdated() &&
         std::ranges::all_of(schema_.tables, [this](const auto& entry) {
           const CopiedTable* copy = context_.state.find_table(entry.first);
           return copy != nullptr && copy->is_compared;
         });
}

Result<bool> Round::catch_up() {
  context_.progress.begin_phase("catching_up", 0);
  Duration shortest_pass = Duration::max();
  TimePoint deadline = kNoDeadline;
  while (shortest_pass > kMaxFinalPass && is_complete()) {
    const TimePoint start = Clock::now();
    if (start > deadline) {
      return make_error(
          ErrorCode::kResourceExhausted,
          "the source writes faster than its binlog can be applied: shortest_pass={:.1f}s",
          to_seconds(shortest_pass));
    }
    TDB_ASSIGN(const BinlogPosition position, read_snapshot_position(context_.source.front()));
    TDB_TRY(applier_.advance_to(position));
    if (const Duration pass = Clock::now() - start; pass < shortest_pass) {
      shortest_pass = pass;
      deadline = Clock::now() + kConvergenceTimeout;
    }
  }
  return is_complete();
}

// Rollbacks and deleted rows leave the source's counters ahead of its rows.
Result<void> Round::copy_counters(TableLock* lock) {
  const auto copy_database = [&](std::size_t worker_index, std::size_t index) -> Result<void> {
    const std::span<const std::string> database = context_.databases.subspan(index, 1);
    Connection& destination = context_.destination[worker_index];
    TDB_ASSIGN(const auto expected, read_counters(context_.source[worker_index], database));
    TDB_ASSIGN(const auto actual, read_counters(destination, database));
    for (const auto& [name, value] : actual) {
      if (const auto entry = expected.find(name);
          entry != expected.end() && entry->second > value) {
        TDB_TRY(destination.execute(
            fmt::format("ALTER TABLE {} AUTO_INCREMENT = {}", name.to_quoted(), entry->second)));
      }
      TDB_TRY(lock != nullptr ? lock->renew_if_due() : Result<void>());
    }
    return {};
  };
  return run_on_workers(context_.destination.size(), context_.databases.size(), copy_database);
}

}  // namespace tenantdb::importer
