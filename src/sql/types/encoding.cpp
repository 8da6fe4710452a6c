#include "sql/types/encoding.h"

#include <algorithm>
#include <bit>

#include "base/coding.h"
#include "sql/error.h"
#include "sql/preemption.h"
#include "sql/types/numeric.h"

namespace tenantdb::sql {
namespace {

// The first byte of a key. An integer's is kZeroKey plus its byte count, or minus when negative.
constexpr char kValueKey = '\x01';
constexpr int kZeroKey = 0x80;

// The first byte of a stored value. Short strings and small integers include their length.
enum ValueTag : std::uint8_t {
  kNullTag,
  kIntegerTag,             // Zigzag varint.
  kUnsignedTag,            // Varint.
  kSmallDecimalTag,        // Scale byte, zigzag varint.
  kLargeDecimalTag,        // Length-prefixed text.
  kDoubleTag,              // 8 bytes.
  kStringTag,              // Length-prefixed bytes.
  kDatetimeTag,            // 8 bytes.
  kTimeTag,                // Zigzag varint.
  kShortStringTag = 0x10,  // Plus the length.
};

enum TypeFlag : std::uint8_t { kUnsignedFlag = 1, kZerofillFlag = 2, kNullableFlag = 4 };
constexpr int kGeometryShift = 4;

void append_signed_varint(std::string& output, std::int64_t number) {
  append_varint(output, static_cast<std::uint64_t>(number) << 1 ^ (number < 0 ? ~0ULL : 0));
}

std::int64_t read_signed_varint(ByteReader& reader) {
  const std::uint64_t bits = reader.read_varint();
  return static_cast<std::int64_t>(bits >> 1 ^ -(bits & 1));
}

void finish_reading(const ByteReader& reader, std::string_view& input, std::string_view object) {
  if (!reader.ok()) throw_error(ErrorNumber::kStorageError, "A stored {} is malformed", object);
  input = reader.get_remaining();
}

// An exact number's key is a sign and size class, the floor's bytes, and the fraction. The lowest
// bit of the floor tells whether a fraction follows, so that an integer needs no terminator.
void append_floor_key(std::string& key, __int128 floor, bool has_fraction) {
  const __int128 number = floor * 2 + has_fraction;
  const auto magnitude = static_cast<unsigned __int128>(number < 0 ? ~number : number);
  const auto high_bits = static_cast<std::uint64_t>(magnitude >> 64);
  const int bit_count = high_bits != 0 ? 64 + std::bit_width(high_bits)
                                       : std::bit_width(static_cast<std::uint64_t>(magnitude));
  const int byte_count = (bit_count + 7) / 8;
  char bytes[17] = {
      static_cast<char>(number < 0 ? kZeroKey - 1 - byte_count : kZeroKey + byte_count)};
  for (int index = 0; index < byte_count; ++index) {
    bytes[byte_count - index] = static_cast<char>(number >> (8 * index));
  }
  key.append(bytes, byte_count + 1);
}

// Two digits per byte, from 1, and a terminating 0. Trailing zeros are not significant.
void append_digit_key(std::string& key, std::string_view digits) {
  digits = digits.substr(0, digits.find_last_not_of('0') + 1);
  for (std::size_t index = 0; index < digits.size(); index += 2) {
    const int low_digit = index + 1 < digits.size() ? digits[index + 1] - '0' : 0;
    key += static_cast<char>((digits[index] - '0') * 10 + low_digit + 1);
  }
  key += '\0';
}

void append_decimal_key(std::string& key, const Decimal& number) {
  constexpr int kMaxFloorDigits = 29;
  constexpr int kHugeKeyOffset = 0x20;  // Beyond every size class of append_floor_key.
  const int integer_digit_count = number.count_integer_digits();
  const std::size_t start = key.size();
  std::string digits = number.get_absolute().to_string();
  std::erase(digits, '.');
  if (integer_digit_count > kMaxFloorDigits) {
    key += static_cast<char>(kZeroKey + kHugeKeyOffset);
    key += static_cast<char>(integer_digit_count);
    append_digit_key(key, digits);
    if (number.is_negative()) {
      std::for_each(key.begin() + start, key.end(), [](char& byte) { byte = ~byte; });
    }
    return;
  }
  const std::string_view fraction = std::string_view(digits).substr(digits.size() - number.scale());
  const bool has_fraction = fraction.find_first_not_of('0') != std::string_view::npos;
  append_floor_key(key, number.to_integer(Rounding::kFloor), has_fraction);
  if (!has_fraction) return;
  const std::size_t fraction_start = key.size();
  append_digit_key(key, fraction);
  if (number.is_negative()) {
    std::for_each(key.begin() + fraction_start, key.end(), [](char& byte) { byte = ~byte; });
  }
}

[[gnu::always_inline]] inline Value decode_value(ByteReader& reader, Arena* arena) {
  const auto tag = reader.read_fixed<std::uint8_t>();
  if (tag >= kShortStringTag) return Value::from_string(reader.read_bytes(tag - kShortStringTag));
  switch (tag) {
    case kNullTag:
      return {};
    case kIntegerTag:
      return Value::from_integer(read_signed_varint(reader));
    case kUnsignedTag:
      return Value::from_unsigned(reader.read_varint());
    case kSmallDecimalTag: {
      const auto scale = reader.read_fixed<std::uint8_t>();
      if (scale > Decimal::kMaxDigits) break;
      return Value::from_small_decimal(read_signed_varint(reader), scale);
    }
    case kLargeDecimalTag: {
      const std::string_view text = reader.read_length_prefixed();
      return arena ? Value::from_decimal(Decimal::parse(text).number, *arena) : Value();
    }
    case kDoubleTag:
      return Value::from_double(reader.read_fixed<double>());
    case kStringTag:
      return Value::from_string(reader.read_length_prefixed());
    case kDatetimeTag:
      return Value::from_datetime(reader.read_fixed<std::int64_t>());
    case kTimeTag:
      return Value::from_time(read_signed_varint(reader));
  }
  reader.mark_failed();
  return {};
}

// Scans spend most of their time here, so the common tags bypass decode_value.
void skip_value(ByteReader& reader) {
  const auto tag = static_cast<std::uint8_t>(reader.get_remaining().front());
  if (tag >= kShortStringTag) {
    reader.read_bytes(1 + tag - kShortStringTag);
  } else if (tag == kIntegerTag || tag == kUnsignedTag) {
    reader.read_bytes(1);
    reader.read_varint();
  } else if (tag == kDatetimeTag || tag == kDoubleTag) {
    reader.read_bytes(1 + sizeof(std::int64_t));
  } else {
    decode_value(reader, nullptr);
  }
}

}  // namespace

void append_key(std::string& key, Value value, const Type& type, std::uint32_t prefix_length) {
  switch (value.kind()) {
    case ValueKind::kNull:
      key += kNullKey;
      return;
    case ValueKind::kInteger:
    case ValueKind::kUnsigned:
    case ValueKind::kDatetime:
    case ValueKind::kTime:
      return append_floor_key(key, value.as_wide_integer(), false);
    case ValueKind::kDecimal:
      if (value.is_small_decimal() && value.small_decimal_scale() == 0)
        return append_floor_key(key, value.as_integer(), false);
      return append_decimal_key(key, value.as_decimal());
    case ValueKind::kDouble: {
      constexpr std::uint64_t kSignBit = 1ULL << 63;
      const auto bits = std::bit_cast<std::uint64_t>(value.as_double() + 0.0);  // No -0.
      return append_big_endian(key += kValueKey, (bits & kSignBit) != 0 ? ~bits : bits | kSignBit);
    }
    case ValueKind::kString: {
      std::string_view text = value.as_string();
      if (prefix_length != 0) text = get_prefix(text, prefix_length, type.get_charset());
      admit_input(text.size());
      return type.collation->append_key(key += kValueKey, text);
    }
  }
}

std::string make_name_key(std::string_view name) {
  std::string key;
  append_key(key, Value::from_string(name),
             make_string_type(TypeId::kLongText, get_default_collation(Charset::kUtf8mb4)));
  return key;
}

void append_key_prefix(std::string& key, std::string_view prefix, const Type& type) {
  type.collation->append_key_prefix(key += kValueKey, prefix);
}

KeyProbe make_key_probe(Value operand, const Type& column_type, Arena& arena) {
  const bool is_column_floating = column_type.is_floating();
  if (operand.is_null() || is_column_floating == (operand.kind() == ValueKind::kDouble)) {
    return {operand};
  }
  if (is_column_floating) return {Value::from_double(get_approximation(operand))};
  // The factory leaves an exact column bare beside a double only if it has at most 15 digits, so
  // distinct column values are distinct doubles, and each is its double's shortest form.
  const Decimal number = Decimal::from_double(operand.as_double());
  const double approximation = number.to_double();
  return {Value::from_decimal(number, arena),
          (approximation > operand.as_double()) - (approximation < operand.as_double())};
}

void append_value(std::string& output, Value value) {
  switch (value.kind()) {
    case ValueKind::kNull:
      output += kNullTag;
      return;
    case ValueKind::kInteger:
      return append_signed_varint(output += kIntegerTag, value.as_integer());
    case ValueKind::kUnsigned:
      return append_varint(output += kUnsignedTag, value.as_unsigned());
    case ValueKind::kDecimal:
      if (!value.is_small_decimal()) {
        return append_length_prefixed(output += kLargeDecimalTag, value.as_decimal().to_string());
      }
      output += {kSmallDecimalTag, static_cast<char>(value.small_decimal_scale())};
      return append_signed_varint(output, value.as_integer());
    case ValueKind::kDouble:
      return append_fixed(output += kDoubleTag, value.as_double());
    case ValueKind::kString:
      if (value.as_string().size() > 0xFF - kShortStringTag) {
        admit_input(value.as_string().size());
        return append_length_prefixed(output += kStringTag, value.as_string());
      }
      output += static_cast<char>(kShortStringTag + value.as_string().size());
      output += value.as_string();
      return;
    case ValueKind::kDatetime:
      return append_fixed(output += kDatetimeTag, value.as_integer());
    case ValueKind::kTime:
      return append_signed_varint(output += kTimeTag, value.as_integer());
  }
}

Value read_value(std::string_view& input, Arena& arena) {
  ByteReader reader(input);
  const Value value = decode_value(reader, &arena);
  finish_reading(reader, input, "value");
  return value;
}

void skip_values(std::string_view& input, std::size_t count) {
  ByteReader reader(input);
  for (; count > 0 && !reader.empty(); --count) skip_value(reader);
  finish_reading(reader, input, "value");
}

void append_type(std::string& output, const Type& type) {
  output += static_cast<char>(type.id);
  output += static_cast<char>(
      (type.is_unsigned ? kUnsignedFlag : 0) | (type.is_zerofill ? kZerofillFlag : 0) |
      (type.is_nullable ? kNullableFlag : 0) | static_cast<int>(type.geometry) << kGeometryShift);
  output += static_cast<char>(type.scale);
  append_varint(output, type.length);
  if (type.has_collation()) append_fixed(output, type.collation->id);
  if (type.has_members()) {
    append_varint(output, type.members->size());
    for (const std::string& member : *type.members) append_length_prefixed(output, member);
  }
}

Type read_type(std::string_view& input) {
  ByteReader reader(input);
  Type type;
  type.id = reader.read_fixed<TypeId>();
  const auto flags = reader.read_fixed<std::uint8_t>();
  type.is_unsigned = (flags & kUnsignedFlag) != 0;
  type.is_zerofill = (flags & kZerofillFlag) != 0;
  type.is_nullable = (flags & kNullableFlag) != 0;
  type.geometry = static_cast<GeometryKind>(flags >> kGeometryShift);
  if (type.geometry > GeometryKind::kAny) reader.mark_failed();
  type.scale = reader.read_fixed<std::uint8_t>();
  type.length = static_cast<std::uint32_t>(reader.read_varint());
  if (type.has_collation()) {
    const auto id = reader.read_fixed<std::uint16_t>();
    type.collation = id == get_uuid_collation().id ? &get_uuid_collation() : find_collation(id);
  }
  if (type.id > TypeId::kSet || (type.has_collation() && !type.collation)) reader.mark_failed();
  if (type.has_members()) {
    std::vector<std::string> members;
    for (std::uint64_t count = reader.read_varint(); count > 0 && reader.ok(); --count) {
      members.emplace_back(reader.read_length_prefixed());
    }
    type.members = std::make_shared<const std::vector<std::string>>(std::move(members));
  }
  finish_reading(reader, input, "column type");
  return type;
}

}  // namespace tenantdb::sql
