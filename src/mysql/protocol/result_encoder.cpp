#include "mysql/protocol/result_encoder.h"

#include "mysql/protocol/packet_writer.h"
#include "sql/types/format.h"

namespace tenantdb::mysql {
namespace {

constexpr std::uint16_t kBinaryCollationId = 63;
// The NULL bitmap of a binary row starts with two unused bits.
constexpr std::size_t kNullBitmapOffset = 2;

enum ColumnFlag : std::uint16_t {
  kPrimaryKeyFlag = 1U << 1,
  kUniqueKeyFlag = 1U << 2,
  kMultipleKeyFlag = 1U << 3,
  kBinaryFlag = 1U << 7,
  kAutoIncrementFlag = 1U << 9,
  kNoDefaultFlag = 1U << 12,
  kPartOfKeyFlag = 1U << 14,
};

std::uint16_t get_table_flags(const sql::ResultColumn& column) {
  return (column.is_primary_key ? kPrimaryKeyFlag | kPartOfKeyFlag : 0) |
         (column.is_unique_key ? kUniqueKeyFlag | kPartOfKeyFlag : 0) |
         (column.is_multiple_key ? kMultipleKeyFlag | kPartOfKeyFlag : 0) |
         (column.is_auto_increment ? kAutoIncrementFlag : 0) |
         (column.has_no_default ? kNoDefaultFlag : 0);
}

// An attribute is its kind (0 for the type's name, 1 for its format) and a length-encoded string.
std::string get_extended_metadata(const sql::ResultColumn& column) {
  const sql::ExpressionType& type = column.type;
  if (type.is_uuid() || (type.is_geometry() && type.geometry != sql::GeometryKind::kAny)) {
    const std::string_view name = sql::get_type_name(type);
    return std::string{'\0', static_cast<char>(name.size())}.append(name);
  }
  return type.is_json() ? "\1\4json" : "";
}

void append_fixed_fields(std::string& output, const sql::ColumnMetadata& metadata) {
  std::array<char, 13> fields{12};  // Their length, the fields, and two bytes of padding.
  store_fixed(&fields[1], metadata.collation_id);
  store_fixed(&fields[3], metadata.length);
  store_fixed(&fields[7], metadata.protocol_type);
  store_fixed(&fields[8], metadata.flags);
  store_fixed(&fields[10], metadata.decimals);
  output.append(fields.data(), fields.size());
}

void append_time_of_day(std::string& output, const sql::CivilTime& time) {
  append_fixed(output, static_cast<std::uint8_t>(time.hour % 24));
  append_fixed(output, static_cast<std::uint8_t>(time.minute));
  append_fixed(output, static_cast<std::uint8_t>(time.second));
  if (time.microsecond != 0) {
    append_fixed(output, static_cast<std::uint32_t>(time.microsecond));
  }
}

bool has_time_of_day(const sql::CivilTime& time) {
  return time.hour != 0 || time.minute != 0 || time.second != 0 || time.microsecond != 0;
}

// Temporal values start with their length, and omit trailing groups of zero fields.
void append_binary_datetime(std::string& output, const sql::CivilTime& time) {
  const bool has_time = has_time_of_day(time);
  if (!has_time && time.year == 0 && time.month == 0 && time.day == 0) {
    output.push_back(0);
    return;
  }
  output.push_back(time.microsecond != 0 ? 11 : has_time ? 7 : 4);
  append_fixed(output, static_cast<std::uint16_t>(time.year));
  append_fixed(output, static_cast<std::uint8_t>(time.month));
  append_fixed(output, static_cast<std::uint8_t>(time.day));
  if (has_time) {
    append_time_of_day(output, time);
  }
}

void append_binary_time(std::string& output, const sql::CivilTime& time) {
  if (!has_time_of_day(time)) {
    output.push_back(0);
    return;
  }
  output.push_back(time.microsecond != 0 ? 12 : 8);
  append_fixed(output, time.is_negative);
  append_fixed(output, static_cast<std::uint32_t>(time.hour / 24));
  append_time_of_day(output, time);
}

}  // namespace

void ResultEncoder::set_columns(std::span<const sql::ResultColumn> columns,
                                const sql::ResultFormat& format) {
  columns_ = columns;
  format_ = format;
  result_charset_ = format.collation != nullptr ? format.collation->charset : sql::Charset::kBinary;
  metadata_.clear();
  for (const sql::ResultColumn& column : columns) {
    metadata_.push_back(sql::get_column_metadata(column.type, format.collation));
    metadata_.back().flags |= get_table_flags(column);
  }
}

void ResultEncoder::append_column_definition(std::string& output, std::size_t column_index) {
  const sql::ResultColumn& column = columns_[column_index];
  append_length_encoded_string(output, "def");
  for (const std::string_view name : std::initializer_list<std::string_view>{
           column.is_in_default_database ? format_.default_database : column.database, column.table,
           column.original_table, column.name, column.original_name}) {
    append_converted(output, name, sql::Charset::kUtf8mb4);
  }
  if (has_extended_metadata_) append_length_encoded_string(output, get_extended_metadata(column));
  append_fixed_fields(output, metadata_[column_index]);
}

void ResultEncoder::append_parameter_definition(std::string& output) const {
  for (const std::string_view name : {"def", "", "", "", "?", ""}) {
    append_length_encoded_string(output, name);
  }
  if (has_extended_metadata_) append_length_encoded_string(output, "");
  append_fixed_fields(output, {.protocol_type = static_cast<std::uint8_t>(FieldType::kNull),
                               .collation_id = kBinaryCollationId,
                               .flags = kBinaryFlag});
}

void ResultEncoder::append_text_row(std::string& output, std::span<const sql::Value> row) {
  for (std::size_t index = 0; index < row.size(); ++index) {
    if (row[index].is_null()) {
      output.push_back(kNullMarker);
    } else {
      append_text_value(output, row[index], columns_[index].type);
    }
  }
}

void ResultEncoder::append_binary_row(std::string& output, std::span<const sql::Value> row) {
  output.push_back(kOkMarker);
  const std::size_t bitmap_offset = output.size();
  output.append((row.size() + kNullBitmapOffset + 7) / 8, '\0');
  for (std::size_t index = 0; index < row.size(); ++index) {
    if (row[index].is_null()) {
      const std::size_t bit_index = index + kNullBitmapOffset;
      output[bitmap_offset + bit_index / 8] |= static_cast<char>(1 << bit_index % 8);
    } else {
      append_binary_value(output, row[index], index);
    }
  }
}

void ResultEncoder::append_converted(std::string& output, std::string_view text,
                                     sql::Charset charset) {
  if (charset == result_charset_ || charset == sql::Charset::kBinary ||
      result_charset_ == sql::Charset::kBinary) {
    append_length_encoded_string(output, text);
    return;
  }
  append_length_encoded_string(output,
                               sql::convert_charset(text, charset, result_charset_, arena_).text);
  arena_.reset();
}

void ResultEncoder::append_text_value(std::string& output, sql::Value value,
                                      const sql::ExpressionType& type) {
  if (value.kind() == sql::ValueKind::kString) {
    append_converted(output, value.as_string(), type.get_charset());
    return;
  }
  scratch_text_.clear();
  sql::append_text(scratch_text_, value, type, *format_.time_zone);
  append_converted(output, scratch_text_, type.get_charset());
}

void ResultEncoder::append_binary_value(std::string& output, sql::Value value,
                                        std::size_t column_index) {
  const sql::ExpressionType& type = columns_[column_index].type;
  switch (static_cast<FieldType>(metadata_[column_index].protocol_type)) {
    case FieldType::kTiny:
      return append_fixed(output, static_cast<std::uint8_t>(value.as_unsigned()));
    case FieldType::kShort:
    case FieldType::kYear:
      return append_fixed(output, static_cast<std::uint16_t>(value.as_unsigned()));
    case FieldType::kLong:
    case FieldType::kInt24:
      return append_fixed(output, static_cast<std::uint32_t>(value.as_unsigned()));
    case FieldType::kLongLong:
      return append_fixed(output, value.as_unsigned());
    // Adding zero turns -0.0 into 0.0, as in MariaDB and in the text protocol.
    case FieldType::kFloat:
      return append_fixed(output, static_cast<float>(value.as_double()) + 0.0F);
    case FieldType::kDouble:
      return append_fixed(output, value.as_double() + 0.0);
    case FieldType::kDate:
    case FieldType::kDateTime:
    case FieldType::kTimestamp:
      return append_binary_datetime(output, sql::get_civil_time(value, type, *format_.time_zone));
    case FieldType::kTime:
      return append_binary_time(output, sql::get_civil_time(value, type, *format_.time_zone));
    default:
      return append_text_value(output, value, type);
  }
}

}  // namespace tenantdb::mysql
