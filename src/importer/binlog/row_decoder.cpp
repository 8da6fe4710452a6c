#include "importer/binlog/row_decoder.h"

#include <absl/strings/escaping.h>
#include <absl/time/time.h>
#include <mysql.h>
#include <zlib.h>

#include <algorithm>

namespace tenantdb::importer {
namespace {

// The types of COMPRESSED columns, which only the binlog has.
constexpr std::uint8_t kCompressedBlobType = 140;
constexpr std::uint8_t kCompressedVarcharType = 141;

constexpr int kDigitsPerGroup = 9;
constexpr std::size_t kBytesByDigitCount[] = {0, 1, 1, 2, 2, 3, 3, 4, 4, 4};
constexpr std::uint64_t kMicrosecondsByFractionBytes[] = {0, 10'000, 100, 1};
constexpr std::uint8_t kMaxTemporalScale = 6;
constexpr std::size_t kUuidBytes = 16;

bool is_bit_set(std::string_view bitmap, std::size_t index) {
  return index / 8 < bitmap.size() && ((bitmap[index / 8] >> (index % 8)) & 1) != 0;
}

std::uint64_t read_little_endian(ByteReader& reader, std::size_t byte_count) {
  std::uint64_t value = 0;
  reader.read_bytes(byte_count).copy(reinterpret_cast<char*>(&value), sizeof value);
  return value;
}

std::uint64_t read_big_endian(ByteReader& reader, std::size_t byte_count) {
  std::uint64_t value = 0;
  for (const char byte : reader.read_bytes(byte_count)) {
    value = value << 8 | static_cast<std::uint8_t>(byte);
  }
  return value;
}

BinlogColumn read_column_metadata(std::uint8_t type, ByteReader& metadata) {
  const auto read_byte = [&metadata] { return metadata.read_fixed<std::uint8_t>(); };
  switch (type) {
    case MYSQL_TYPE_FLOAT:
    case MYSQL_TYPE_DOUBLE:
    case MYSQL_TYPE_BLOB:
    case MYSQL_TYPE_GEOMETRY:
    case kCompressedBlobType:
      return {type, read_byte()};
    case MYSQL_TYPE_TIMESTAMP2:
    case MYSQL_TYPE_DATETIME2:
    case MYSQL_TYPE_TIME2:
      return {.type = type, .scale = std::min(read_byte(), kMaxTemporalScale)};
    case MYSQL_TYPE_VARCHAR:
    case kCompressedVarcharType:
      return {type, metadata.read_fixed<std::uint16_t>()};
    case MYSQL_TYPE_NEWDECIMAL:
      return {type, read_byte(), read_byte()};
    case MYSQL_TYPE_BIT: {
      const bool has_partial_byte = read_byte() != 0;
      return {type, static_cast<std::uint16_t>(read_byte() + has_partial_byte)};
    }
    case MYSQL_TYPE_STRING: {
      // The first byte is CHAR, ENUM or SET, and holds bits 8 and 9 of the size inverted.
      const std::uint8_t real_type = read_byte();
      return {static_cast<std::uint8_t>(real_type | 0x30),
              static_cast<std::uint16_t>((~real_type & 0x30) << 4 | read_byte())};
    }
    default:
      return {type};
  }
}

std::string read_integer(ByteReader& reader, std::size_t byte_count, bool is_unsigned) {
  const std::uint64_t bits = read_little_endian(reader, byte_count);
  const std::size_t shift = 64 - 8 * byte_count;
  return is_unsigned ? std::to_string(bits)
                     : std::to_string(static_cast<std::int64_t>(bits << shift) >> shift);
}

// The digits are big-endian groups of nine, counted from the decimal point. The first bit is set in
// a positive number, and a negative one has all bits inverted.
std::string read_decimal(ByteReader& reader, int precision, int scale) {
  const auto count_bytes = [](int digit_count) {
    return digit_count / kDigitsPerGroup * 4 + kBytesByDigitCount[digit_count % kDigitsPerGroup];
  };
  const int integer_digit_count = std::max(precision - scale, 0);
  std::string bytes(reader.read_bytes(count_bytes(integer_digit_count) + count_bytes(scale)));
  if (bytes.empty()) {
    reader.mark_failed();
    return {};
  }
  const bool is_negative = (bytes[0] & 0x80) == 0;
  bytes[0] ^= '\x80';
  for (char& byte : bytes) {
    byte = is_negative ? static_cast<char>(~byte) : byte;
  }
  ByteReader groups(bytes);
  std::string digits = "0";
  const auto append_groups = [&](int group_count, int digit_count) {
    for (; group_count > 0 && digit_count > 0; --group_count) {
      digits += fmt::format("{:0{}}", read_big_endian(groups, kBytesByDigitCount[digit_count]),
                            digit_count);
    }
  };
  append_groups(1, integer_digit_count % kDigitsPerGroup);
  append_groups(integer_digit_count / kDigitsPerGroup, kDigitsPerGroup);
  digits.erase(0, std::min(digits.find_first_not_of('0'), digits.size() - 1));
  digits += scale > 0 ? "." : "";
  append_groups(scale / kDigitsPerGroup, kDigitsPerGroup);
  append_groups(1, scale % kDigitsPerGroup);
  return is_negative ? '-' + digits : digits;
}

std::string format_fraction(std::uint64_t fraction, std::size_t byte_count) {
  return byte_count == 0
             ? ""
             : fmt::format(".{:06}", fraction * kMicrosecondsByFractionBytes[byte_count]);
}

std::string format_timestamp(std::uint64_t seconds) {
  return absl::FormatTime("%Y-%m-%d %H:%M:%S",
                          absl::FromUnixSeconds(static_cast<std::int64_t>(seconds)),
                          absl::UTCTimeZone());
}

std::string format_timestamp(std::uint64_t seconds, std::uint64_t fraction,
                             std::size_t fraction_bytes) {
  return (seconds == 0 && fraction == 0 ? "0000-00-00 00:00:00" : format_timestamp(seconds)) +
         format_fraction(fraction, fraction_bytes);
}

// The bit fields are a sign (1), year * 13 + month (17), day (5), hour (5), minute (6), second (6).
std::string read_datetime(ByteReader& reader, std::size_t fraction_bytes) {
  const std::uint64_t bits = read_big_endian(reader, 5);
  const std::uint64_t months = bits >> 22 & 0x1FFFF;
  return fmt::format("{:04}-{:02}-{:02} {:02}:{:02}:{:02}{}", months / 13, months % 13,
                     bits >> 17 & 31, bits >> 12 & 31, bits >> 6 & 63, bits & 63,
                     format_fraction(read_big_endian(reader, fraction_bytes), fraction_bytes));
}

// The value is an offset binary number, whose magnitude has the bit fields hour, minute (6), second
// (6) and fraction.
std::string read_time(ByteReader& reader, std::size_t fraction_bytes) {
  const std::size_t fraction_bits = 8 * fraction_bytes;
  const std::uint64_t zero = std::uint64_t{1} << (23 + fraction_bits);
  const std::uint64_t stored = read_big_endian(reader, 3 + fraction_bytes);
  const std::uint64_t magnitude = stored < zero ? zero - stored : stored - zero;
  const std::uint64_t bits = magnitude >> fraction_bits;
  return fmt::format("{}{:02}:{:02}:{:02}{}", stored < zero ? "-" : "", bits >> 12, bits >> 6 & 63,
                     bits & 63,
                     format_fraction(magnitude - (bits << fraction_bits), fraction_bytes));
}

// Tables from before MariaDB 10.1 store DATETIME and TIME as decimal numbers.
std::string read_old_datetime(ByteReader& reader) {
  const auto number = reader.read_fixed<std::uint64_t>();
  const std::uint64_t date = number / 1'000'000;
  return fmt::format("{:04}-{:02}-{:02} {:02}:{:02}:{:02}", date / 10'000, date / 100 % 100,
                     date % 100, number / 10'000 % 100, number / 100 % 100, number % 100);
}

std::string read_old_time(ByteReader& reader) {
  const auto number = static_cast<std::int32_t>(read_little_endian(reader, 3) << 8) >> 8;
  const int magnitude = std::abs(number);
  return fmt::format("{}{:02}:{:02}:{:02}", number < 0 ? "-" : "", magnitude / 10'000,
                     magnitude / 100 % 100, magnitude % 100);
}

std::string read_string(ByteReader& reader, std::size_t prefix_bytes) {
  return std::string(reader.read_bytes(read_little_endian(reader, prefix_bytes)));
}

// A first byte of 0 precedes plain data. Otherwise its bits 0 to 2 give the size of the original
// length, and bit 3 tells that the deflate stream has no zlib wrapper.
std::string read_compressed_string(ByteReader& reader, std::size_t prefix_bytes) {
  std::string stored = read_string(reader, prefix_bytes);
  if (stored.empty() || stored[0] == 0) {
    return stored.erase(0, 1);
  }
  ByteReader contents(std::string_view(stored).substr(1));
  std::string text(static_cast<std::uint32_t>(read_big_endian(contents, stored[0] & 7)), '\0');
  const std::size_t input_bytes = contents.get_remaining().size();
  z_stream stream{.next_in = reinterpret_cast<Bytef*>(stored.data() + stored.size() - input_bytes),
                  .avail_in = static_cast<uInt>(input_bytes),
                  .next_out = reinterpret_cast<Bytef*>(text.data()),
                  .avail_out = static_cast<uInt>(text.size())};
  if (inflateInit2(&stream, (stored[0] & 8) != 0 ? -MAX_WBITS : MAX_WBITS) != Z_OK ||
      inflate(&stream, Z_FINISH) != Z_STREAM_END) {
    reader.mark_failed();
  }
  inflateEnd(&stream);
  return text;
}

// The binlog omits the padding, which is part of a binary value.
std::string restore_fixed_string(std::string bytes, std::size_t size, ValueFormat format) {
  if (format == ValueFormat::kBinary) {
    bytes.resize(size);
  } else if (format == ValueFormat::kUuid) {
    bytes.resize(kUuidBytes);
    return absl::BytesToHexString(bytes);
  }
  return bytes;
}

std::string read_value(ByteReader& reader, const BinlogColumn& encoding, const Column& column) {
  const std::size_t fraction_bytes = (encoding.scale + 1) / 2;
  const std::size_t prefix_bytes = encoding.size > UINT8_MAX ? 2 : 1;
  switch (encoding.type) {
    case MYSQL_TYPE_TINY:
      return read_integer(reader, 1, column.is_unsigned);
    case MYSQL_TYPE_SHORT:
      return read_integer(reader, 2, column.is_unsigned);
    case MYSQL_TYPE_INT24:
      return read_integer(reader, 3, column.is_unsigned);
    case MYSQL_TYPE_LONG:
      return read_integer(reader, 4, column.is_unsigned);
    case MYSQL_TYPE_LONGLONG:
      return read_integer(reader, 8, column.is_unsigned);
    case MYSQL_TYPE_ENUM:
    case MYSQL_TYPE_SET:
      return std::to_string(read_little_endian(reader, encoding.size));
    case MYSQL_TYPE_BIT:
      return std::to_string(read_big_endian(reader, encoding.size));
    case MYSQL_TYPE_FLOAT:
      return fmt::to_string(static_cast<double>(reader.read_fixed<float>()));
    case MYSQL_TYPE_DOUBLE:
      return fmt::to_string(reader.read_fixed<double>());
    case MYSQL_TYPE_NEWDECIMAL:
      return read_decimal(reader, encoding.size, encoding.scale);
    case MYSQL_TYPE_YEAR: {
      const int stored = reader.read_fixed<std::uint8_t>();
      return std::to_string(stored == 0 ? 0 : 1900 + stored);
    }
    case MYSQL_TYPE_DATE: {
      const std::uint64_t bits = read_little_endian(reader, 3);
      return fmt::format("{:04}-{:02}-{:02}", bits >> 9, bits >> 5 & 15, bits & 31);
    }
    case MYSQL_TYPE_TIMESTAMP2: {
      const std::uint64_t seconds = read_big_endian(reader, 4);
      return format_timestamp(seconds, read_big_endian(reader, fraction_bytes), fraction_bytes);
    }
    case MYSQL_TYPE_DATETIME2:
      return read_datetime(reader, fraction_bytes);
    case MYSQL_TYPE_TIME2:
      return read_time(reader, fraction_bytes);
    case MYSQL_TYPE_TIMESTAMP:
      return format_timestamp(read_little_endian(reader, 4), 0, 0);
    case MYSQL_TYPE_DATETIME:
      return read_old_datetime(reader);
    case MYSQL_TYPE_TIME:
      return read_old_time(reader);
    case MYSQL_TYPE_STRING:
      return restore_fixed_string(read_string(reader, prefix_bytes), encoding.size, column.format);
    case MYSQL_TYPE_VARCHAR:
      return read_string(reader, prefix_bytes);
    case MYSQL_TYPE_BLOB:
    case MYSQL_TYPE_GEOMETRY:
      return read_string(reader, encoding.size);
    case kCompressedVarcharType:
      return read_compressed_string(reader, prefix_bytes);
    case kCompressedBlobType:
      return read_compressed_string(reader, encoding.size);
    default:
      reader.mark_failed();
      return {};
  }
}

}  // namespace

RowDecoder::RowDecoder(const Table& table, const TableMapEvent& map) : table_(&table) {
  ByteReader metadata(map.column_metadata);
  for (const char type : map.column_types) {
    columns_.push_back(read_column_metadata(static_cast<std::uint8_t>(type), metadata));
  }
}

Result<void> RowDecoder::read_image(ByteReader& reader, std::string_view column_bitmap,
                                    RowImage& image) const {
  // The hashes of long unique keys follow the declared columns.
  static const Column kHiddenColumn{.is_generated = true, .is_virtual = true};
  std::size_t present_count = 0;
  for (std::size_t index = 0; index < columns_.size(); ++index) {
    present_count += is_bit_set(column_bitmap, index);
  }
  const std::string_view null_bitmap = reader.read_bytes((present_count + 7) / 8);
  image.assign(columns_.size(), std::nullopt);
  for (std::size_t index = 0, null_index = 0; index < columns_.size(); ++index) {
    const Column& column = index < table_->columns.size() ? table_->columns[index] : kHiddenColumn;
    if (!is_bit_set(column_bitmap, index)) {
      if (!column.is_virtual) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "a session logged a row without binlog_row_image=FULL");
      }
    } else if (!is_bit_set(null_bitmap, null_index++)) {
      image[index] = read_value(reader, columns_[index], column);
      // A number is written without quotes, so the string of an earlier definition must not pass.
      if (column.is_numeric() &&
          image[index]->find_first_not_of("0123456789+-.e") != std::string::npos) {
        reader.mark_failed();
      }
    }
  }
  if (!reader.ok() || columns_.size() < table_->columns.size()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a row in the binlog does not fit the table's definition");
  }
  return {};
}

}  // namespace tenantdb::importer
