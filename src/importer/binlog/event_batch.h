#pragma once

#include <map>
#include <set>
#include <string>

#include "importer/binlog/stream.h"
#include "importer/source/schema.h"

namespace tenantdb::importer {

// Collects events of tenantdb's binlog for one BINLOG statement. MariaDB opens and closes a table
// for each rows event, so a table's successive events of one operation are merged. Only the order
// within each table is kept: these events have no checksum, check no foreign key and cascade
// nothing.
class EventBatch {
 public:
  void add_format_event(std::string_view event_bytes);
  void add_rows_event(const Table& table, std::string_view table_map_bytes,
                      std::string_view event_bytes, const RowsEvent& rows);

  std::size_t get_byte_count() const { return byte_count_; }
  std::set<const Table*> list_tables() const;
  std::string concatenate_events() const;

 private:
  struct TableEvents {
    std::string bytes;
    // These describe the last rows event.
    std::size_t offset = 0;
    std::uint64_t table_id = 0;
    RowOperation operation = RowOperation::kInsert;
  };

  std::string format_events_;
  std::map<const Table*, TableEvents> tables_;
  std::size_t byte_count_ = 0;
};

}  // namespace tenantdb::importer
