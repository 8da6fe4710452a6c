#include "importer/table_copy.h"

#include <functional>
#include <mutex>

#include "importer/row_text.h"

namespace tenantdb::importer {
namespace {

constexpr std::size_t kStatementBytes = 512 << 10;
// While the source's writers wait, this many statements are buffered instead of sent.
constexpr std::size_t kMaxBufferedStatements = 128;

// Turns rows into INSERT statements. The destination runs one while the next is built.
class InsertSink final : public RangeSink {
 public:
  using FinishHandler =
      std::function<Result<void>(const BinlogPosition&, std::uint64_t sent_bytes)>;

  InsertSink(const Table& table, Connection& destination, FinishHandler on_finish)
      : table_(table),
        destination_(destination),
        on_finish_(std::move(on_finish)),
        prefix_(format_insert_prefix(table)) {}

  Result<void> add_row(std::span<const Field> row) override {
    if (statements_.empty() || statements_.back().size() >= kStatementBytes) {
      if (table_.has_snapshots || statements_.size() >= kMaxBufferedStatements) {
        TDB_TRY(send_statements());
      }
      statements_.push_back(prefix_);
    }
    std::string& statement = statements_.back();
    char separator = '(';
    auto field = row.begin();
    for (const Column& column : table_.columns) {
      if (!column.is_generated) {
        statement += std::exchange(separator, ',');
        append_literal(statement, column, *field);
      }
      field += column.is_virtual ? 0 : 1;
    }
    statement += "),";
    return {};
  }

  Result<void> finish_range(const BinlogPosition& position) override {
    TDB_TRY(send_statements());
    TDB_TRY(destination_.wait_for_reply());
    return on_finish_(position, sent_bytes_);
  }

 private:
  Result<void> send_statements() {
    for (std::string& statement : statements_) {
      statement.pop_back();
      sent_bytes_ += statement.size();
      TDB_TRY(destination_.send_statement(statement));
    }
    statements_.clear();
    return {};
  }

  const Table& table_;
  Connection& destination_;
  const FinishHandler on_finish_;
  const std::string prefix_;
  std::vector<std::string> statements_;  // Each ends with a comma.
  std::uint64_t sent_bytes_ = 0;
};

struct PendingGroup {
  std::size_t missing_range_count = 0;
  CopiedTables tables;
};

}  // namespace

Result<std::uint64_t> copy_tables(ImportContext& context, std::span<const Table* const> tables,
                                  const BinlogPosition& schema_position) {
  TDB_ASSIGN(const std::vector<TableRange> ranges, plan_ranges(context.source.front(), tables));
  std::mutex mutex;  // It guards the next two variables and `context.state`.
  std::map<std::size_t, PendingGroup> groups;
  std::uint64_t total_bytes = 0;
  for (const TableRange& range : ranges) {
    PendingGroup& group = groups[range.table->group];
    ++group.missing_range_count;
    group.tables[range.table->name] = {range.table->definition_hash, schema_position};
  }
  const auto make_sink = [&](std::size_t worker_index, std::size_t range_index) {
    const TableRange& range = ranges[range_index];
    Connection& destination = context.destination[worker_index];
    return std::make_unique<InsertSink>(
        *range.table, destination, [&](const BinlogPosition& position, std::uint64_t sent_bytes) {
          const std::lock_guard lock(mutex);
          total_bytes += sent_bytes;
          PendingGroup& group = groups[range.table->group];
          group.tables[range.table->name].range_positions[range.first_key] = position;
          return --group.missing_range_count == 0
                     ? context.state.add_tables(destination, std::move(group.tables))
                     : Result<void>();
        });
  };
  TDB_TRY(scan_ranges(context.source, ranges, make_sink, "copying", context.progress));
  return total_bytes;
}

}  // namespace tenantdb::importer
