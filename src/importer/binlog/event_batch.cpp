#include "importer/binlog/event_batch.h"

#include "base/coding.h"

namespace tenantdb::importer {
namespace {

// In an event's header, after the timestamp, the type and the server id.
constexpr std::size_t kEventSizeOffset = 9;

}  // namespace

void EventBatch::add_format_event(std::string_view event_bytes) {
  format_events_ += event_bytes;
  byte_count_ += event_bytes.size();
}

void EventBatch::add_rows_event(const Table& table, std::string_view table_map_bytes,
                                std::string_view event_bytes, const RowsEvent& rows) {
  TableEvents& events = tables_[&table];
  const std::size_t initial_size = events.bytes.size();
  if (initial_size > 0 && events.table_id == rows.table_id && events.operation == rows.operation) {
    events.bytes += rows.images;
    store_fixed(events.bytes.data() + events.offset + kEventSizeOffset,
                static_cast<std::uint32_t>(events.bytes.size() - events.offset));
  } else {
    events.offset = initial_size + table_map_bytes.size();
    events.table_id = rows.table_id;
    events.operation = rows.operation;
    events.bytes.append(table_map_bytes).append(event_bytes);
  }
  byte_count_ += events.bytes.size() - initial_size;
}

std::set<const Table*> EventBatch::list_tables() const {
  std::set<const Table*> tables;
  for (const auto& entry : tables_) {
    tables.insert(entry.first);
  }
  return tables;
}

std::string EventBatch::concatenate_events() const {
  std::string bytes = format_events_;
  for (const auto& entry : tables_) {
    bytes += entry.second.bytes;
  }
  return bytes;
}

}  // namespace tenantdb::importer
