#include "binlog/row_encoding.h"

#include <charconv>

#include "base/coding.h"
#include "sql/types/temporal.h"

namespace tenantdb::binlog {
namespace {

using sql::Type;
using sql::TypeId;
using sql::Value;

enum class ColumnType : std::uint8_t {
  kTinyInt = 1,
  kSmallInt = 2,
  kInt = 3,
  kFloat = 4,
  kDouble = 5,
  kBigInt = 8,
  kMediumInt = 9,
  kDate = 10,
  kYear = 13,
  kVarchar = 15,
  kBit = 16,
  kTimestamp = 17,
  kDatetime = 18,
  kTime = 19,
  kDecimal = 246,
  kEnum = 247,
  kSet = 248,
  kBlob = 252,
  kChar = 254,
  kGeometry = 255,
};

constexpr std::size_t kDigitsPerGroup = 9;
constexpr std::size_t kBytesByDigitCount[] = {0, 1, 1, 2, 2, 3, 3, 4, 4, 4};
constexpr int kMicrosecondsByFractionBytes[] = {1'000'000, 10'000, 100, 1};

void append_little_endian(std::string& output, std::uint64_t number, std::size_t byte_count) {
  output.append(reinterpret_cast<const char*>(&number), byte_count);
}

void append_big_endian_bytes(std::string& output, std::uint64_t number, std::size_t byte_count) {
  while (byte_count-- > 0) {
    output.push_back(static_cast<char>(number >> (8 * byte_count)));
  }
}

// For numbers below 65,536, which is above the limits on columns and on their metadata.
void append_packed_integer(std::string& output, std::size_t number) {
  constexpr std::size_t kMaxSingleByte = 250;
  output.append(number > kMaxSingleByte ? "\xfc" : "");
  append_little_endian(output, number, number > kMaxSingleByte ? 2 : 1);
}

template <typename Predicate>
void append_bitmap(std::string& output, std::size_t bit_count, Predicate is_set) {
  const std::size_t start = output.size();
  output.append((bit_count + 7) / 8, '\0');
  for (std::size_t index = 0; index < bit_count; ++index) {
    char& byte = output[start + index / 8];
    byte = static_cast<char>(byte | (is_set(index) ? 1 << (index % 8) : 0));
  }
}

// Of a CHAR or a VARCHAR.
std::uint32_t get_max_bytes(const Type& type) {
  return type.is_fixed_binary() ? type.collation->fixed_binary->byte_count
                                : type.length * sql::get_max_character_bytes(type.get_charset());
}

// Of an integer, a BIT, an ENUM or a SET, or of the length that precedes a string.
std::size_t get_number_bytes(const Type& type) {
  switch (type.id) {
    case TypeId::kTinyInt:
    case TypeId::kTinyText:
      return 1;
    case TypeId::kSmallInt:
    case TypeId::kText:
      return 2;
    case TypeId::kMediumInt:
    case TypeId::kMediumText:
      return 3;
    case TypeId::kBigInt:
      return 8;
    case TypeId::kBit:
      return (type.length + 7) / 8;
    case TypeId::kChar:
    case TypeId::kVarchar:
      return get_max_bytes(type) > UINT8_MAX ? 2 : 1;
    case TypeId::kEnum:
      return type.members->size() > UINT8_MAX ? 2 : 1;
    case TypeId::kSet:
      return type.members->size() > 32 ? 8 : (type.members->size() + 7) / 8;
    default:
      return 4;
  }
}

// Returns the type's code, and appends its parameters to `metadata`.
ColumnType describe_column(const Type& type, std::string& metadata) {
  const auto describe = [&metadata](ColumnType code, auto... bytes) {
    (metadata.push_back(static_cast<char>(bytes)), ...);
    return code;
  };
  switch (type.id) {
    case TypeId::kTinyInt:
      return ColumnType::kTinyInt;
    case TypeId::kSmallInt:
      return ColumnType::kSmallInt;
    case TypeId::kMediumInt:
      return ColumnType::kMediumInt;
    case TypeId::kInt:
      return ColumnType::kInt;
    case TypeId::kBigInt:
      return ColumnType::kBigInt;
    case TypeId::kYear:
      return ColumnType::kYear;
    case TypeId::kDate:
      return ColumnType::kDate;
    case TypeId::kDecimal:
      return describe(ColumnType::kDecimal, type.length, type.scale);
    case TypeId::kFloat:
      return describe(ColumnType::kFloat, sizeof(float));
    case TypeId::kDouble:
      return describe(ColumnType::kDouble, sizeof(double));
    case TypeId::kBit:
      return describe(ColumnType::kBit, type.length % 8, type.length / 8);
    case TypeId::kTime:
      return describe(ColumnType::kTime, type.scale);
    case TypeId::kDatetime:
      return describe(ColumnType::kDatetime, type.scale);
    case TypeId::kTimestamp:
      return describe(ColumnType::kTimestamp, type.scale);
    case TypeId::kChar:
      // Bits 8 and 9 of the size are stored inverted in the type.
      return describe(ColumnType::kChar,
                      to_number(ColumnType::kChar) ^ (get_max_bytes(type) >> 4 & 0x30),
                      get_max_bytes(type));
    case TypeId::kVarchar:
      return describe(ColumnType::kVarchar, get_max_bytes(type), get_max_bytes(type) >> 8);
    case TypeId::kEnum:
      return describe(ColumnType::kChar, ColumnType::kEnum, get_number_bytes(type));
    case TypeId::kSet:
      return describe(ColumnType::kChar, ColumnType::kSet, get_number_bytes(type));
    default:
      return describe(type.is_geometry() ? ColumnType::kGeometry : ColumnType::kBlob,
                      get_number_bytes(type));
  }
}

// The digits form big-endian groups of nine, counted from the decimal point. The first bit is set
// in a positive number, and a negative one has all bits inverted.
void append_decimal(std::string& output, const sql::Decimal& number, const Type& type) {
  std::string digits = number.get_absolute().round(type.scale).to_string();
  std::erase(digits, '.');
  digits.insert(0, type.length, '0');
  std::string_view rest = std::string_view(digits).substr(digits.size() - type.length);
  const std::size_t start = output.size();
  for (std::size_t count = (type.length - type.scale) % kDigitsPerGroup; !rest.empty();
       count = std::min(rest.size(), kDigitsPerGroup)) {
    std::uint32_t group = 0;
    std::from_chars(rest.data(), rest.data() + count, group);
    append_big_endian_bytes(output, group, kBytesByDigitCount[count]);
    rest.remove_prefix(count);
  }
  for (std::size_t index = start; number.is_negative() && index < output.size(); ++index) {
    output[index] = static_cast<char>(~output[index]);
  }
  output[start] ^= '\x80';
}

void append_temporal(std::string& output, std::int64_t packed, const Type& type) {
  const sql::CivilTime time =
      type.id == TypeId::kTime ? sql::unpack_time(packed) : sql::unpack_datetime(packed);
  const std::size_t fraction_bytes = (type.scale + 1) / 2;
  const std::uint64_t fraction = time.microsecond / kMicrosecondsByFractionBytes[fraction_bytes];
  const std::uint64_t clock_bits = time.hour << 12 | time.minute << 6 | time.second;
  if (type.id == TypeId::kDate) {
    return append_little_endian(output, time.year << 9 | time.month << 5 | time.day, 3);
  }
  if (type.id == TypeId::kTime) {
    const std::uint64_t zero = std::uint64_t{1} << (23 + 8 * fraction_bytes);
    const std::uint64_t magnitude = clock_bits << (8 * fraction_bytes) | fraction;
    return append_big_endian_bytes(output, time.is_negative ? zero - magnitude : zero + magnitude,
                                   3 + fraction_bytes);
  }
  if (type.id == TypeId::kTimestamp) {
    append_big_endian_bytes(
        output, packed == 0 ? 0 : sql::to_unix_microseconds(packed) / sql::kMicrosecondsPerSecond,
        4);
  } else {
    const std::uint64_t date_bits = (time.year * 13 + time.month) << 5 | time.day;
    append_big_endian_bytes(output, std::uint64_t{1} << 39 | date_bits << 17 | clock_bits, 5);
  }
  append_big_endian_bytes(output, fraction, fraction_bytes);
}

void append_string(std::string& output, std::string_view bytes, const Type& type) {
  append_little_endian(output, bytes.size(), get_number_bytes(type));
  output.append(bytes);
}

void append_value(std::string& output, Value value, const Type& type) {
  if (type.is_temporal()) {
    append_temporal(output, value.as_integer(), type);
  } else if (type.is_fixed_binary()) {
    append_string(output, type.collation->fixed_binary->get_bytes(value.as_string()), type);
  } else if (type.is_string()) {
    append_string(output, value.as_string(), type);
  } else if (type.id == TypeId::kDecimal) {
    append_decimal(output, value.as_decimal(), type);
  } else if (type.id == TypeId::kFloat) {
    append_fixed(output, static_cast<float>(value.as_double()));
  } else if (type.id == TypeId::kDouble) {
    append_fixed(output, value.as_double());
  } else if (type.id == TypeId::kYear) {
    append_little_endian(output, value.as_unsigned() == 0 ? 0 : value.as_unsigned() - 1900, 1);
  } else if (type.id == TypeId::kBit) {
    append_big_endian_bytes(output, value.as_unsigned(), get_number_bytes(type));
  } else {
    append_little_endian(output, value.as_unsigned(), get_number_bytes(type));
  }
}

}  // namespace

void append_column_descriptions(std::string& output, const sql::TableDefinition& definition) {
  append_packed_integer(output, definition.columns.size());
  std::string metadata;
  for (const sql::ColumnDefinition& column : definition.columns) {
    append_fixed(output, describe_column(column.type, metadata));
  }
  append_packed_integer(output, metadata.size());
  output.append(metadata);
  append_bitmap(output, definition.columns.size(),
                [&](std::size_t index) { return definition.columns[index].type.is_nullable; });
}

void append_column_selection(std::string& output, std::size_t column_count, int image_count) {
  append_packed_integer(output, column_count);
  while (image_count-- > 0) {
    append_bitmap(output, column_count, [](std::size_t) { return true; });
  }
}

void append_row_image(std::string& output, const sql::TableDefinition& definition,
                      std::span<const Value> row) {
  append_bitmap(output, row.size(), [row](std::size_t index) { return row[index].is_null(); });
  for (std::size_t index = 0; index < row.size(); ++index) {
    if (!row[index].is_null()) {
      append_value(output, row[index], definition.columns[index].type);
    }
  }
}

}  // namespace tenantdb::binlog
