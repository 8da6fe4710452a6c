#include "importer/table_comparison.h"

#include "importer/range_digest.h"
#include "importer/unlogged_writes.h"

namespace tenantdb::importer {
namespace {

struct RangeComparison {
  std::optional<BinlogPosition> position;
  RangeDigest::Value source;
  std::optional<RangeDigest::Value> destination;
};

class DigestSink final : public RangeSink {
 public:
  DigestSink(const Table& table, RangeComparison& comparison)
      : comparison_(comparison), digest_(table) {}

  Result<void> add_row(std::span<const Field> row) override { return digest_.add_row(row); }

  Result<void> finish_range(const BinlogPosition& position) override {
    comparison_ = {position, digest_.value};
    return {};
  }

 private:
  RangeComparison& comparison_;
  RangeDigest digest_;
};

// Leaves `destination` unset for a range that concurrent DDL has kept from being compared.
Result<std::vector<RangeComparison>> hash_ranges(ImportContext& context, BinlogApplier& applier,
                                                 std::span<const TableRange> ranges) {
  std::vector<RangeComparison> comparisons(ranges.size());
  const auto make_sink = [&](std::size_t /*worker_index*/, std::size_t range_index) {
    return std::make_unique<DigestSink>(*ranges[range_index].table, comparisons[range_index]);
  };
  TDB_TRY(scan_ranges(context.source, ranges, make_sink, "hashing", context.progress));
  std::map<BinlogPosition, std::vector<std::size_t>> ranges_by_position;
  std::uint64_t total_bytes = 0;
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    if (comparisons[index].position) {
      ranges_by_position[*comparisons[index].position].push_back(index);
      total_bytes += ranges[index].estimated_bytes;
    }
  }
  context.progress.begin_phase("comparing", total_bytes);
  for (const auto& entry : ranges_by_position) {
    TDB_TRY(applier.advance_to(entry.first));
    const auto hash_range = [&](std::size_t worker_index, std::size_t task_index) -> Result<void> {
      const std::size_t index = entry.second[task_index];
      if (context.state.find_table(ranges[index].table->name) != nullptr) {
        RangeDigest digest(*ranges[index].table);
        TDB_TRY(context.destination[worker_index].stream_rows(
            ranges[index].query, [&digest](auto row) { return digest.add_row(row); }));
        comparisons[index].destination = digest.value;
      }
      context.progress.add_work(ranges[index].estimated_bytes);
      return {};
    };
    TDB_TRY(run_on_workers(context.destination.size(), entry.second.size(), hash_range));
  }
  return comparisons;
}

// Another copy would differ in the same way.
Error make_json_error(const Table& table) {
  std::set<std::string_view> conditions;
  for (const Column& column : table.columns) {
    conditions.insert(column.malformed_json_condition);
  }
  conditions.erase("");
  return make_error(ErrorCode::kFailedPrecondition,
                    "a VIRTUAL column of table {} reads malformed JSON, and would have another "
                    "value in tenantdb; correct the source's rows WHERE {}",
                    table.quoted_name, fmt::join(conditions, " OR "));
}

}  // namespace

Result<std::uint64_t> compare_tables(ImportContext& context, const Schema& schema,
                                     BinlogApplier& applier) {
  std::vector<const Table*> tables;
  for (const auto& [name, table] : schema.tables) {
    // The mark comes first, because the applier may clear it.
    if (CopiedTable* copy = context.state.find_table(name);
        copy != nullptr && !std::exchange(copy->is_compared, true)) {
      copy->max_bytes = 0;
      tables.push_back(&table);
    }
  }
  TDB_TRY(record_table_times(context, tables));
  TDB_ASSIGN(const std::vector<TableRange> ranges, plan_ranges(context.source.front(), tables));
  TDB_ASSIGN(const auto comparisons, hash_ranges(context, applier, ranges));
  std::set<const Table*> unequal_tables;
  std::uint64_t equal_row_count = 0;
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    const RangeComparison& comparison = comparisons[index];
    if (comparison.destination == comparison.source) {
      equal_row_count += comparison.source.row_count;
      if (CopiedTable* copy = context.state.find_table(ranges[index].table->name)) {
        copy->max_bytes += comparison.source.byte_count;
      }
    } else if (comparison.destination &&
               comparison.destination->stored_sum == comparison.source.stored_sum) {
      return make_json_error(*ranges[index].table);
    } else if (unequal_tables.insert(ranges[index].table).second && comparison.destination) {
      context.progress.report_retry(
          fmt::format("table {} differs from the source: source_row_count={} "
                      "destination_row_count={} first_key={}",
                      ranges[index].table->quoted_name, comparison.source.row_count,
                      comparison.destination->row_count, ranges[index].first_key));
    }
  }
  TDB_TRY(context.state.remove_tables(context.destination.front(), schema, [&](const Table& table) {
    return unequal_tables.contains(&table);
  }));
  return equal_row_count;
}

}  // namespace tenantdb::importer
