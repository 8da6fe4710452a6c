#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/coding.h"
#include "importer/binlog/stream.h"
#include "importer/source/schema.h"

namespace tenantdb::importer {

// One value for each column of a table, in the form that importer/row_text.h describes.
using RowImage = std::vector<std::optional<std::string>>;

// A column's encoding in the binlog.
struct BinlogColumn {
  std::uint8_t type = 0;
  // The bytes of a fixed-size value or of a length prefix, a string's maximum bytes, or a DECIMAL's
  // precision.
  std::uint16_t size = 0;
  std::uint8_t scale = 0;
};

// Decodes the row images of one table. The binlog lacks signedness and character sets, which come
// from the table's definition.
class RowDecoder {
 public:
  RowDecoder(const Table& table, const TableMapEvent& map);

  const Table& get_table() const { return *table_; }
  // Fails if the image lacks a column, or does not fit the definition.
  Result<void> read_image(ByteReader& reader, std::string_view column_bitmap,
                          RowImage& image) const;

 private:
  const Table* table_;
  std::vector<BinlogColumn> columns_;
};

}  // namespace tenantdb::importer
