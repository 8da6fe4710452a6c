#include "simulator/workload/programs.h"

namespace tenantdb::simulator {
namespace {

using txn::Space;

// Each database has a few hot keys, which are only ever overwritten, and a table of rows. The
// system database names one more space, which DDL replaces, at times together with its database.
constexpr SpaceId kHotSpace{1};
constexpr SpaceId kRowSpace{2};
constexpr int kHotKeyCount = 6;
constexpr Space kSystemCatalog{kSystemDatabase, txn::kCatalogSpace};
constexpr std::string_view kReplacedSpaceKey = "replaced_space";
constexpr txn::ReadOptions kForUpdate{txn::LockMode::kExclusive};

std::string make_engine_key(Space space, std::string_view key = {}) {
  std::string engine_key;
  txn::append_engine_key(engine_key, space, key);
  return engine_key;
}

DatabaseId draw_database(Random& random) {
  return DatabaseId{static_cast<std::uint32_t>(random.draw_between(1, kDatabaseCount))};
}

std::string draw_value(Random& random, const std::string& tag, std::size_t max_bytes) {
  std::string value = fmt::format("{}:{:08x}:", tag, random.draw() >> 32);
  for (std::size_t size = random.draw_scale(1, max_bytes); value.size() < size;) {
    append_fixed(value, random.draw());
  }
  return value;
}

Result<Value> read_value(txn::Transaction& transaction, Space space, std::string_view key,
                         txn::ReadOptions options) {
  std::string buffer;
  TDB_ASSIGN(const auto value, transaction.get(space, key, buffer, options));
  return value ? Value(*value) : Value();
}

Result<Contents> read_space(txn::Transaction& transaction, Space space,
                            txn::Direction direction = txn::Direction::kForward,
                            txn::ReadOptions options = {}) {
  Contents contents;
  const auto cursor = transaction.open_cursor(space, {}, direction, options);
  while (true) {
    TDB_ASSIGN(const bool has_key, cursor->next());
    if (!has_key) {
      return contents;
    }
    contents.emplace(make_engine_key(space, cursor->key()), cursor->value());
  }
}

// Returns the previous value.
Result<Value> write_value(StatementContext& context, Space space, std::string_view key,
                          const Value& after) {
  TDB_ASSIGN(const Value before, read_value(context.transaction, space, key, kForUpdate));
  const auto [entry, is_first] =
      context.changes.writes.try_emplace(make_engine_key(space, key), Write{before, before});
  TDB_CHECK(before == entry->second.after, "transaction does not see its own write: key={}", key);
  if (is_first && space.id == kHotSpace) {
    context.locking_reads.push_back({{entry->first, before}});
  }
  TDB_TRY(context.transaction.write(space, key, before, after));
  entry->second.after = after;
  if (entry->second.before == after) {
    context.changes.writes.erase(entry);
  }
  return before;
}

Statement make_hot_update(Random& random, const std::string& tag) {
  return [space = Space{draw_database(random), kHotSpace},
          key = std::to_string(random.draw_below(kHotKeyCount)),
          value = draw_value(random, tag, 200)](StatementContext& context) -> Result<void> {
    TDB_TRY(write_value(context, space, key, value));
    return {};
  };
}

// Inserts rows under auto-increment keys, and may delete an earlier one.
Statement make_insert(Random& random, DatabaseId database, const std::string& value,
                      std::size_t row_count) {
  return [=, distance = random.draw_scale(1, 200)](StatementContext& context) -> Result<void> {
    const Space space{database, kRowSpace};
    TDB_ASSIGN(const std::uint64_t last, context.transaction.advance_counter(space, row_count));
    for (std::uint64_t id = last + 1; id <= last + row_count; ++id) {
      TDB_ASSIGN(const Value before, write_value(context, space, std::to_string(id), value));
      TDB_CHECK(!before, "counter returned a used value: database={} value={}", to_number(database),
                id);
    }
    if (distance > 100 && distance < last) {
      TDB_TRY(write_value(context, space, std::to_string(last - distance), std::nullopt));
    }
    return {};
  };
}

// The hot keys of `space` that the transaction has not written, with their values in `contents`.
Reads select_committed_reads(const StatementContext& context, Space space,
                             const Contents& contents) {
  Reads reads;
  for (int index = 0; index < kHotKeyCount; ++index) {
    const std::string key = make_engine_key(space, std::to_string(index));
    if (!context.changes.writes.contains(key)) {
      reads[key] = contents.contains(key) ? Value(contents.at(key)) : Value();
    }
  }
  return reads;
}

Statement make_snapshot_read(Random& random) {
  return [space = Space{draw_database(random), kHotSpace},
          method = random.draw_below(3)](StatementContext& context) -> Result<void> {
    Contents scanned;
    if (method < 2) {
      TDB_ASSIGN(scanned,
                 read_space(context.transaction, space, static_cast<txn::Direction>(method)));
    }
    for (int index = 0; method == 2 && index < kHotKeyCount; ++index) {
      const std::string key = std::to_string(index);
      TDB_ASSIGN(const Value value, read_value(context.transaction, space, key, {}));
      if (value) {
        scanned[make_engine_key(space, key)] = *value;
      }
    }
    context.snapshot_reads = select_committed_reads(context, space, scanned);
    return {};
  };
}

// Absent keys count as read, so a phantom shows as a violation.
Statement make_locking_scan(Random& random) {
  return [space = Space{draw_database(random), kHotSpace},
          direction = static_cast<txn::Direction>(random.draw_below(2))](
             StatementContext& context) -> Result<void> {
    TDB_ASSIGN(Contents scanned,
               read_space(context.transaction, space, direction, {txn::LockMode::kShared}));
    context.locking_reads.push_back(select_committed_reads(context, space, scanned));
    return {};
  };
}

Result<void> drop_replaced_space(StatementContext& context, Space space) {
  if (to_number(space.database) <= kDatabaseCount) {
    context.changes.dropped_prefixes.insert(make_engine_key(space));
    return context.transaction.drop_space(space);
  }
  context.changes.dropped_prefixes.insert(make_engine_key(space).substr(0, sizeof(DatabaseId)));
  return context.transaction.drop_database(space.database);
}

// As ALTER TABLE or DROP and CREATE DATABASE: fills a new space and drops the previous one.
Statement make_ddl(Random& random, const std::string& value, std::size_t row_count) {
  return [=, database = draw_database(random),
          creates_database = random.draw_chance(0.3)](StatementContext& context) -> Result<void> {
    txn::Transaction& transaction = context.transaction;
    TDB_TRY(transaction.raise_counter(kSystemCatalog, kDatabaseCount));
    TDB_ASSIGN(const DatabaseId target,
               creates_database ? transaction.create_database() : database);
    TDB_ASSIGN(const Space space, transaction.create_space(target));
    for (std::size_t row = 0; row < row_count; ++row) {
      TDB_TRY(write_value(context, space, std::to_string(row), value));
    }
    TDB_ASSIGN(const Value previous,
               write_value(context, kSystemCatalog, kReplacedSpaceKey, make_engine_key(space)));
    if (previous) {
      TDB_TRY(drop_replaced_space(context, txn::get_key_space(*previous)));
    }
    context.changes.annotations[target] = value;
    return transaction.set_annotation(target, value);
  };
}

Statement draw_small_statement(Random& random, const std::string& tag) {
  const double choice = random.draw_fraction();
  if (choice < 0.2) {
    return choice < 0.05 ? make_locking_scan(random) : make_snapshot_read(random);
  }
  return choice < 0.6
             ? make_hot_update(random, tag)
             : make_insert(random, draw_database(random), draw_value(random, tag, 2000), 1);
}

}  // namespace

Program draw_program(Random& random, const std::string& tag) {
  Program program;
  const double choice = random.draw_fraction();
  if (choice < 0.01) {
    // Up to several change records, and beyond the write set's memory limit.
    const std::string value = draw_value(random, tag, 2000);
    const std::size_t row_count = random.draw_scale(1, 400);
    program.statements = {choice < 0.005
                              ? make_ddl(random, value, row_count)
                              : make_insert(random, draw_database(random), value, row_count)};
    if (random.draw_chance(0.3)) {
      program.statements.push_back(make_snapshot_read(random));  // Open, and too large to carry.
      program.think_time = random.draw_duration(1ms, 100ms);
    }
  } else {
    const bool is_read_only = choice < 0.25;
    for (std::size_t count = random.draw_between(1, 3); count > 0; --count) {
      program.statements.push_back(is_read_only ? make_snapshot_read(random)
                                                : draw_small_statement(random, tag));
    }
    program.think_time = random.draw_duration(1us, is_read_only ? 500ms : 30ms);
    program.is_read_only = is_read_only;
    program.rolls_back = random.draw_chance(0.05);
  }
  program.options.is_single_statement = program.statements.size() == 1 && !program.rolls_back;
  return program;
}

Program make_burst_program(Random& random, const std::string& tag) {
  const Statement statement =
      [tag, value = draw_value(random, tag, 100)](StatementContext& context) -> Result<void> {
    TDB_TRY(write_value(context, {DatabaseId{1}, kRowSpace}, tag, value));
    TDB_TRY(write_value(context, {DatabaseId{2}, kRowSpace}, tag, value));
    return {};
  };
  return {.options = {.is_single_statement = true}, .statements = {statement}};
}

Result<Contents> read_contents(txn::Transaction& transaction) {
  std::vector<Space> spaces = {kSystemCatalog};
  for (std::uint32_t database = 1; database <= kDatabaseCount; ++database) {
    spaces.insert(spaces.end(),
                  {{DatabaseId{database}, kHotSpace}, {DatabaseId{database}, kRowSpace}});
  }
  TDB_ASSIGN(const Value replaced, read_value(transaction, kSystemCatalog, kReplacedSpaceKey, {}));
  if (replaced) {
    spaces.push_back(txn::get_key_space(*replaced));
  }
  Contents contents;
  for (const Space space : spaces) {
    TDB_ASSIGN(Contents part, read_space(transaction, space));
    contents.merge(part);
  }
  return contents;
}

}  // namespace tenantdb::simulator
