#include "mysql/protocol/parameters.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <type_traits>

#include "mysql/protocol/constants.h"
#include "mysql/protocol/packet_reader.h"
#include "mysql/protocol/packet_writer.h"
#include "sql/types/temporal.h"

namespace tenantdb::mysql {
namespace {

using sql::Value;

constexpr std::size_t kCursorAndIterationBytes = 5;
constexpr std::size_t kDateBytes = 4;
constexpr std::uint64_t kMaxTimeHours = 838;
constexpr std::uint8_t kUnsignedFlag = 0x80;

struct ParameterType {
  FieldType field_type;
  std::uint8_t flags;
};

bool is_blob_type(FieldType type) {
  return type >= FieldType::kTinyBlob && type <= FieldType::kBlob;
}

// Returns the value's bytes without a length prefix.
std::string_view read_value_bytes(ByteReader& reader, FieldType type) {
  switch (type) {
    case FieldType::kNull:
      return {};
    case FieldType::kTiny:
      return reader.read_bytes(1);
    case FieldType::kShort:
    case FieldType::kYear:
      return reader.read_bytes(2);
    case FieldType::kLong:
    case FieldType::kInt24:
    case FieldType::kFloat:
      return reader.read_bytes(4);
    case FieldType::kLongLong:
    case FieldType::kDouble:
      return reader.read_bytes(8);
    default:
      return read_length_encoded_string(reader);
  }
}

template <typename Signed>
Value decode_integer(std::string_view bytes, ParameterType type) {
  return (type.flags & kUnsignedFlag) != 0
             ? Value::from_unsigned(load_fixed<std::make_unsigned_t<Signed>>(bytes.data()))
             : Value::from_integer(load_fixed<Signed>(bytes.data()));
}

std::optional<Value> decode_floating(double number) {
  return std::isfinite(number) ? std::optional(Value::from_double(number)) : std::nullopt;
}

std::optional<Value> decode_decimal(std::string_view text, sql::Arena& arena) {
  const sql::Decimal::ParseResult parsed = sql::Decimal::parse(text);
  if (parsed.length != text.size() || parsed.has_overflowed) {
    return std::nullopt;
  }
  return Value::from_decimal(parsed.number, arena);
}

// Temporal values omit their trailing zero fields, which ByteReader reads as zeros.
bool read_time_of_day(ByteReader& reader, sql::CivilTime& time) {
  time.hour = reader.read_fixed<std::uint8_t>();
  time.minute = reader.read_fixed<std::uint8_t>();
  time.second = reader.read_fixed<std::uint8_t>();
  const auto microsecond = reader.read_fixed<std::uint32_t>();
  time.microsecond = static_cast<int>(microsecond);
  return time.minute < 60 && time.second < 60 && microsecond < sql::kMicrosecondsPerSecond;
}

Value decode_datetime(std::string_view bytes, FieldType type) {
  ByteReader reader(type == FieldType::kDate ? bytes.substr(0, kDateBytes) : bytes);
  sql::CivilTime time;
  time.year = reader.read_fixed<std::uint16_t>();
  time.month = reader.read_fixed<std::uint8_t>();
  time.day = reader.read_fixed<std::uint8_t>();
  const bool is_valid = read_time_of_day(reader, time) && time.hour <= 23 && time.year <= 9999 &&
                        time.month <= 12 && time.day <= 31;
  const auto make_value = type == FieldType::kDate ? Value::from_date : Value::from_datetime;
  return is_valid ? make_value(sql::pack_datetime(time))
                  : Value::from_invalid_temporal(make_value(0));
}

Value decode_time(std::string_view bytes) {
  ByteReader reader(bytes);
  sql::CivilTime time;
  time.is_negative = reader.read_fixed<std::uint8_t>() != 0;
  const auto day_count = reader.read_fixed<std::uint32_t>();
  if (!read_time_of_day(reader, time)) {
    return Value::from_invalid_temporal(Value::from_time(0));
  }
  const std::uint64_t hour_count = std::uint64_t{day_count} * 24 + time.hour;
  time.hour = static_cast<int>(std::min(hour_count, kMaxTimeHours));
  if (hour_count > kMaxTimeHours) {
    time.minute = time.second = 59;
  }
  return Value::from_time(sql::pack_time(time));
}

// Requires: `bytes` come from a successful read_value_bytes().
std::optional<Value> decode_value(std::string_view bytes, ParameterType type, sql::Arena& arena) {
  switch (type.field_type) {
    case FieldType::kNull:
      return Value();
    case FieldType::kTiny:
      return decode_integer<std::int8_t>(bytes, type);
    case FieldType::kShort:
    case FieldType::kYear:
      return decode_integer<std::int16_t>(bytes, type);
    case FieldType::kLong:
    case FieldType::kInt24:
      return decode_integer<std::int32_t>(bytes, type);
    case FieldType::kLongLong:
      return decode_integer<std::int64_t>(bytes, type);
    case FieldType::kFloat:
      return decode_floating(load_fixed<float>(bytes.data()));
    case FieldType::kDouble:
      return decode_floating(load_fixed<double>(bytes.data()));
    case FieldType::kDecimal:
    case FieldType::kNewDecimal:
      return decode_decimal(bytes, arena);
    case FieldType::kDate:
    case FieldType::kDateTime:
    case FieldType::kTimestamp:
      return decode_datetime(bytes, type.field_type);
    case FieldType::kTime:
      return decode_time(bytes);
    case FieldType::kVarChar:
    case FieldType::kJson:
    case FieldType::kEnum:
    case FieldType::kSet:
    case FieldType::kVarString:
    case FieldType::kString:
      return Value::from_string(bytes);
    default:
      // BIT and GEOMETRY, among others, are types of results only.
      return is_blob_type(type.field_type) ? std::optional(Value::from_blob(bytes)) : std::nullopt;
  }
}

Error make_truncation_error() {
  return {ErrorCode::kInvalidArgument, "the parameters are truncated"};
}

}  // namespace

Result<void> build_parameter_block(std::string_view arguments, std::size_t parameter_count,
                                   ParameterBindings& bindings, std::string& block) {
  block.clear();
  if (parameter_count == 0) {
    return {};
  }
  ByteReader reader(arguments);
  reader.read_bytes(kCursorAndIterationBytes);
  const std::string_view null_bitmap = reader.read_bytes((parameter_count + 7) / 8);
  if (reader.read_fixed<std::uint8_t>() != 0) {
    bindings.types = reader.read_bytes(parameter_count * sizeof(ParameterType));
  }
  if (!reader.ok()) {
    return make_truncation_error();
  }
  if (bindings.types.empty()) {
    return Error{ErrorCode::kInvalidArgument, "the parameter types were never sent"};
  }
  for (std::size_t index = 0; index < parameter_count; ++index) {
    const auto type = load_fixed<ParameterType>(&bindings.types[index * sizeof(ParameterType)]);
    if (const auto entry = bindings.long_data.find(index); entry != bindings.long_data.end()) {
      append_fixed(block,
                   is_blob_type(type.field_type) ? type : ParameterType{FieldType::kVarString, 0});
      append_length_encoded_string(block, entry->second);
    } else if ((null_bitmap[index / 8] >> index % 8 & 1) != 0) {
      append_fixed(block, ParameterType{FieldType::kNull, 0});
    } else {
      const std::string_view start = reader.get_remaining();
      read_value_bytes(reader, type.field_type);
      if (!reader.ok()) {
        return make_truncation_error();
      }
      append_fixed(block, type);
      block.append(start.substr(0, start.size() - reader.get_remaining().size()));
    }
  }
  return {};
}

Result<void> decode_parameter_block(std::string_view block, sql::Arena& arena,
                                    std::vector<Value>& values) {
  values.clear();
  for (ByteReader reader(block); !reader.empty();) {
    const auto type = reader.read_fixed<ParameterType>();
    const std::string_view bytes = read_value_bytes(reader, type.field_type);
    if (!reader.ok()) {
      return make_truncation_error();
    }
    const std::optional<Value> value = decode_value(bytes, type, arena);
    if (!value) {
      return make_error(ErrorCode::kInvalidArgument, "invalid value: parameter_index={} type={}",
                        values.size(), static_cast<int>(type.field_type));
    }
    values.push_back(*value);
  }
  return {};
}

}  // namespace tenantdb::mysql
