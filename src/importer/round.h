#pragma once

#include "importer/binlog_applier.h"
#include "importer/source/fence.h"
#include "importer/source/stored_objects.h"

namespace tenantdb::importer {

inline constexpr int kMaxRoundCount = 8;

struct CopyTotals {
  std::uint64_t copied_bytes = 0;
  std::uint64_t copied_table_count = 0;
  std::uint64_t compared_row_count = 0;
};

// Makes the destination's tables equal to the source's, for one state of the source's definitions
// and in either direction. If those change, or a table's copy is discarded, another round follows.
class Round {
 public:
  // `schema_position` precedes the reading of `schema`.
  Round(ImportContext& context, const Schema& schema, const BinlogPosition& schema_position)
      : context_(context),
        schema_(schema),
        schema_position_(schema_position),
        applier_(context, schema, schema_position) {}

  // Also drops the destination's stored objects, and its seal unless `keeps_seal`.
  Result<void> copy_and_compare(CopyTotals& totals, bool keeps_seal = false);
  Result<void> create_objects(std::span<const StoredObject> objects);
  // Applies the binlog until little remains. Returns is_complete().
  Result<bool> catch_up();
  // Returns the end that it has reached.
  Result<BinlogPosition> apply_whole_binlog();
  // Renews `lock` meanwhile, unless that is null.
  Result<void> copy_counters(TableLock* lock);
  // Call it after the source has closed the command's connections.
  void close_stream() { applier_.close_stream(); }
  // Whether the definitions are current, and every table has been compared.
  bool is_complete() const;

 private:
  ImportContext& context_;
  const Schema& schema_;
  const BinlogPosition schema_position_;
  BinlogApplier applier_;
};

}  // namespace tenantdb::importer
