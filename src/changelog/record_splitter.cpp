#include "changelog/record_splitter.h"

#include <cstring>

namespace tenantdb::changelog {

Result<void> RecordSplitter::add_bytes(std::string_view bytes, RecordVisitor visitor) {
  pending_ += bytes;
  std::string_view rest = pending_;
  while (rest.size() >= kRecordHeaderBytes) {
    std::uint32_t size = 0;
    std::memcpy(&size, rest.data() + offsetof(RecordHeader, size), sizeof size);
    if (size > rest.size() && size <= kMaxRecordBytes) {
      break;
    }
    TDB_ASSIGN(const Record record, parse_record(rest));
    TDB_TRY(visitor(record));
  }
  pending_.erase(0, pending_.size() - rest.size());
  return {};
}

}  // namespace tenantdb::changelog
