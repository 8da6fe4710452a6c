#include "importer/range_digest.h"

#include "base/coding.h"
#include "base/hash.h"

namespace tenantdb::importer {

Result<void> RangeDigest::add_row(std::span<const Field> row) {
  const auto hash_fields = [this](std::span<const Field> fields) {
    for (const Field& field : fields) {
      append_varint(buffer_, field ? field->size() + 1 : 0);
      buffer_ += field.value_or("");
    }
    const Hash128 hash = compute_hash128(buffer_);
    return static_cast<unsigned __int128>(hash.high) << 64 | hash.low;
  };
  buffer_.clear();
  const auto stored_hash = hash_fields(row.first(row.size() - (has_json_item_ ? 1 : 0)));
  value.stored_sum += stored_hash;
  value.sum += has_json_item_ ? hash_fields(row.last(1)) : stored_hash;
  ++value.row_count;
  value.byte_count += buffer_.size();
  return {};
}

}  // namespace tenantdb::importer
