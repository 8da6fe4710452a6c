#include "sql/types/type.h"
#include "sql/types/uuid.h"

#include <algorithm>
#include <limits>
#include <set>

#include "sql/error.h"
#include "sql/preemption.h"
#include "sql/types/ascii.h"
#include "sql/types/format.h"
#include "sql/types/geometry.h"

namespace tenantdb::sql {
namespace {

constexpr std::uint32_t kMaxVarcharBytes = 65'532;
constexpr std::uint32_t kMaxCharLength = 255;
constexpr std::uint32_t kMaxDisplayWidth = 255;
constexpr std::uint32_t kMaxBitCount = 64;
constexpr int kMaxFloatingScale = 30;

struct TypeTraits {
  std::string_view name;
  std::string_view binary_name;
  std::uint8_t protocol_type;
  std::uint32_t default_length;
};

const TypeTraits& get_traits(TypeId id) {
  static constexpr TypeTraits kTraits[] = {
      {"null", "", 6, 0},
      {"tinyint", "", 1, 4},
      {"smallint", "", 2, 6},
      {"mediumint", "", 9, 9},
      {"int", "", 3, 11},
      {"bigint", "", 8, 20},
      {"decimal", "", 246, 10},
      {"float", "", 4, 12},
      {"double", "", 5, 22},
      {"bit", "", 16, 1},
      {"year", "", 13, 4},
      {"date", "", 10, 10},
      {"time", "", 11, 10},
      {"datetime", "", 12, 19},
      {"timestamp", "", 7, 19},
      {"char", "binary", 254, 1},
      {"varchar", "varbinary", 253, 0},
      {"tinytext", "tinyblob", 252, 0xFF},
      {"text", "blob", 252, 0xFFFF},
      {"mediumtext", "mediumblob", 252, 0xFFFFFF},
      {"longtext", "longblob", 252, 0xFFFFFFFF},
      {"longtext", "", 252, 0xFFFFFFFF},
      {"enum", "", 254, 0},
      {"set", "", 254, 0},
  };
  return kTraits[static_cast<int>(id)];
}

void validate_precision(const Type& type, std::string_view name, std::uint32_t max_precision,
                        int max_scale) {
  if (type.scale > max_scale) {
    throw_error(ErrorNumber::kScaleTooBig, "Too big scale specified for '{}'. Maximum is {}", name,
                max_scale);
  }
  if (type.length > max_precision) {
    throw_error(
        type.is_floating() ? ErrorNumber::kDisplayWidthTooBig : ErrorNumber::kPrecisionTooBig,
        "Too big precision specified for '{}'. Maximum is {}", name, max_precision);
  }
  if (type.scale > type.length) {
    throw_error(ErrorNumber::kScaleExceedsPrecision,
                "For float(M,D), double(M,D) or decimal(M,D), M must be >= D (column '{}')", name);
  }
}

void validate_members(const Type& type, std::string_view name) {
  const bool is_set = type.id == TypeId::kSet;
  if (type.members->size() > (is_set ? kMaxBitCount : 0xFFFF)) {
    throw_error(ErrorNumber::kTooManySetMembers, "Too many strings for column {} and SET", name);
  }
  std::set<std::string> keys;
  for (const std::string& member : *type.members) {
    if (is_set && member.find(',') != std::string::npos) {
      throw_error(ErrorNumber::kIllegalValueForType, "Illegal set '{}' value found during parsing",
                  member);
    }
    std::string key;
    type.collation->append_key(key, member);
    if (!keys.insert(std::move(key)).second) {
      throw_error(ErrorNumber::kDuplicateMember, "Column '{}' has duplicated value '{}' in {}",
                  name, member, is_set ? "SET" : "ENUM");
    }
  }
}

std::string format_members(const Type& type) {
  Arena arena;
  std::string text;
  for (const std::string& member : *type.members) {
    if (!text.empty()) text += ',';
    append_quoted(text, convert_charset(member, type.get_charset(), Charset::kUtf8mb4, arena).text);
  }
  return text;
}

std::string format_type_arguments(const Type& type) {
  if (type.has_members()) return format_members(type);
  if (type.is_temporal()) return type.scale == 0 ? "" : std::to_string(type.scale);
  if (type.id == TypeId::kDecimal || (type.is_floating() && type.scale < kFloatingScale)) {
    return fmt::format("{},{}", type.length, type.scale);
  }
  const bool has_length = !type.is_floating() && !type.is_large_object() && !type.is_uuid();
  return has_length && type.id != TypeId::kNull ? std::to_string(type.length) : "";
}

// Drivers choose a decoder by this id. As MariaDB does, report uca1400 as a collation that they
// know.
std::uint16_t get_protocol_id(const Collation& collation) {
  constexpr std::uint16_t kFirstUca1400Id = 2048;
  constexpr std::uint16_t kUtf8mb3UnicodeId = 192;
  constexpr std::uint16_t kUtf8mb4UnicodeId = 224;
  if (collation.id < kFirstUca1400Id) return collation.id;
  if (collation.is_uuid) return get_default_collation(Charset::kAscii).id;
  return collation.charset == Charset::kUtf8mb3 ? kUtf8mb3UnicodeId : kUtf8mb4UnicodeId;
}

std::uint16_t get_protocol_flags(const Type& type) {
  constexpr std::uint16_t kNotNull = 1, kBlob = 16, kUnsigned = 32, kZerofill = 64, kBinary = 128,
                          kEnum = 256, kSet = 2048;
  const bool is_binary =
      type.has_collation() ? type.collation->weights == nullptr : !type.is_numeric();
  return (type.is_nullable ? 0 : kNotNull) | (type.is_large_object() ? kBlob : 0) |
         (type.is_unsigned || type.id == TypeId::kTimestamp ? kUnsigned : 0) |
         (type.is_zerofill ? kZerofill : 0) | (is_binary ? kBinary : 0) |
         (type.id == TypeId::kEnum ? kEnum : 0) | (type.id == TypeId::kSet ? kSet : 0);
}

}  // namespace

ValueKind Type::get_value_kind() const {
  if (is_integer()) return is_unsigned ? ValueKind::kUnsigned : ValueKind::kInteger;
  if (is_string()) return ValueKind::kString;
  if (is_floating()) return ValueKind::kDouble;
  if (is_temporal()) return id == TypeId::kTime ? ValueKind::kTime : ValueKind::kDatetime;
  if (id == TypeId::kDecimal) return ValueKind::kDecimal;
  return id == TypeId::kNull ? ValueKind::kNull : ValueKind::kUnsigned;
}

std::uint32_t Type::get_display_length() const {
  if (id == TypeId::kDecimal) return length + (scale > 0) + !is_unsigned;
  if (is_temporal()) return get_traits(id).default_length + (scale > 0 ? scale + 1 : 0);
  return is_large_object() ? get_traits(id).default_length : length;
}

int Type::get_precision() const {
  if (is_integer()) {
    constexpr int kDigitCounts[] = {0, 3, 5, 8, 10, 19};
    const int digit_count =
        kDigitCounts[static_cast<int>(id)] + (id == TypeId::kBigInt && is_unsigned);
    // The declared width of a column does not limit its values.
    if (coercibility == Coercibility::kImplicit) return digit_count;
    return std::clamp(static_cast<int>(length) - !is_unsigned, 1, Decimal::kMaxPrecision);
  }
  if (has_members()) return std::numeric_limits<std::uint64_t>::digits10;
  if (id == TypeId::kDate) return 8;
  if (is_temporal()) return (id == TypeId::kTime ? 7 : 14) + scale;
  return static_cast<int>(
      std::min<std::uint32_t>(is_large_object() ? ~0U : length, Decimal::kMaxPrecision));
}

Type make_integer_type(TypeId id, bool is_unsigned, std::uint32_t display_width) {
  if (display_width == 0) {
    display_width = get_traits(id).default_length - (is_unsigned && id != TypeId::kBigInt);
  }
  Type type(id);
  type.is_unsigned = is_unsigned;
  type.length = display_width;
  return type;
}

Type make_decimal_type(int precision, int scale, bool is_unsigned) {
  Type type(TypeId::kDecimal);
  type.is_unsigned = is_unsigned;
  type.scale = static_cast<std::uint8_t>(std::min(scale, 0xFF));
  type.length = static_cast<std::uint32_t>(precision);
  return type;
}

Type make_floating_type(TypeId id) {
  Type type(id);
  type.scale = kFloatingScale;
  type.length = get_traits(id).default_length;
  return type;
}

Type make_bit_type(std::uint32_t bit_count) {
  Type type(TypeId::kBit);
  type.is_unsigned = true;
  type.length = bit_count;
  return type;
}

Type make_year_type() {
  Type type(TypeId::kYear);
  type.is_unsigned = true;
  type.is_zerofill = true;
  type.length = 4;
  return type;
}

Type make_temporal_type(TypeId id, int scale) {
  Type type(id);
  type.scale = static_cast<std::uint8_t>(id == TypeId::kDate ? 0 : std::min(scale, 0xFF));
  return type;
}

Type make_string_type(TypeId id, const Collation& collation, std::uint32_t length) {
  const bool has_length = id == TypeId::kChar || id == TypeId::kVarchar;
  Type type(id);
  type.length = has_length ? length : 0;
  type.collation = &collation;
  return type;
}

Type make_uuid_type() {
  return make_string_type(TypeId::kChar, get_uuid_collation(), kNilUuid.size());
}

Type make_geometry_type(GeometryKind kind) {
  Type type(TypeId::kLongText);
  type.geometry = kind;
  type.collation = &get_default_collation(Charset::kBinary);
  return type;
}

Type make_json_type() {
  return make_string_type(TypeId::kJson, get_bin_collation(Charset::kUtf8mb4));
}

Type make_member_type(TypeId id, const Collation& collation, std::vector<std::string> members) {
  Type type(id);
  type.collation = &collation;
  for (std::string& member : members) {
    if (collation.charset != Charset::kBinary) member.resize(ascii::trim_padding(member).size());
    const auto length = static_cast<std::uint32_t>(count_characters(member, collation.charset));
    type.length = id == TypeId::kEnum ? std::max(type.length, length)
                                      : type.length + length + (&member != &members.front());
  }
  type.members = std::make_shared<const std::vector<std::string>>(std::move(members));
  return type;
}

Type make_string_type_for_length(const Collation& collation, std::uint64_t character_count) {
  const std::uint64_t byte_count =
      std::min<std::uint64_t>(character_count, ~0U) * get_max_character_bytes(collation.charset);
  if (byte_count <= kMaxVarcharBytes) {
    return make_string_type(TypeId::kVarchar, collation, character_count);
  }
  for (TypeId id : {TypeId::kText, TypeId::kMediumText}) {
    if (byte_count <= get_traits(id).default_length) return make_string_type(id, collation);
  }
  return make_string_type(TypeId::kLongText, collation);
}

void validate_column_type(const Type& type, std::string_view column_name) {
  if (type.is_integer() || type.id == TypeId::kBit) {
    const std::uint32_t max_width = type.is_integer() ? kMaxDisplayWidth : kMaxBitCount;
    if (type.length > max_width) {
      throw_error(ErrorNumber::kDisplayWidthTooBig,
                  "Display width out of range for '{}' (max = {})", column_name, max_width);
    }
  } else if (type.id == TypeId::kDecimal) {
    validate_precision(type, column_name, Decimal::kMaxPrecision, Decimal::kMaxScale);
  } else if (type.is_floating() && type.scale != kFloatingScale) {
    validate_precision(type, column_name, kMaxDisplayWidth, kMaxFloatingScale);
  } else if (type.is_temporal() && type.scale > kMaxFractionDigits) {
    throw_error(ErrorNumber::kPrecisionTooBig,
                "Too big precision specified for '{}'. Maximum is {}", column_name,
                kMaxFractionDigits);
  } else if (type.id == TypeId::kChar || type.id == TypeId::kVarchar) {
    const std::uint32_t max_length =
        type.id == TypeId::kChar ? kMaxCharLength
                                 : kMaxVarcharBytes / get_max_character_bytes(type.get_charset());
    if (type.length > max_length) {
      throw_error(ErrorNumber::kColumnTooLong,
                  "Column length too big for column '{}' (max = {}); use BLOB or TEXT instead",
                  column_name, max_length);
    }
  } else if (type.has_members()) {
    validate_members(type, column_name);
  }
}

bool have_same_definition(const Type& left, const Type& right) {
  return left.id == right.id && left.is_unsigned == right.is_unsigned &&
         left.is_zerofill == right.is_zerofill && left.scale == right.scale &&
         left.length == right.length && left.collation == right.collation &&
         left.geometry == right.geometry &&
         (!left.has_members() || *left.members == *right.members);
}

std::string format_type(const Type& type) {
  std::string text(get_type_name(type));
  const std::string arguments = format_type_arguments(type);
  if (!arguments.empty()) text += fmt::format("({})", arguments);
  if (type.id != TypeId::kBit && type.id != TypeId::kYear) {
    if (type.is_unsigned) text += " unsigned";
    if (type.is_zerofill) text += " zerofill";
  }
  return text;
}

std::string_view get_type_name(const Type& type) {
  if (type.is_uuid()) return "uuid";
  if (type.is_geometry()) return get_geometry_name(type.geometry);
  const TypeTraits& traits = get_traits(type.id);
  const bool is_binary = type.get_charset() == Charset::kBinary && !traits.binary_name.empty();
  return is_binary ? traits.binary_name : traits.name;
}

std::optional<std::size_t> find_member(const Type& type, std::string_view name) {
  InterruptPoller poller;
  for (std::size_t index = 0; index < type.members->size(); ++index) {
    poller.poll_tick();
    if (type.collation->compare((*type.members)[index], name) == 0) return index;
  }
  return std::nullopt;
}

Value get_implicit_default(const Type& type) {
  static constexpr char kZeroBytes[kMaxCharLength] = {};
  switch (type.get_value_kind()) {
    case ValueKind::kNull:
      return {};
    case ValueKind::kInteger:
      return Value::from_integer(0);
    case ValueKind::kUnsigned:
      return Value::from_unsigned(type.id == TypeId::kEnum ? 1 : 0);
    case ValueKind::kDecimal:
      return Value::from_small_decimal(0, type.scale);
    case ValueKind::kDouble:
      return Value::from_double(0);
    case ValueKind::kDatetime:
      return Value::from_datetime(0);
    case ValueKind::kTime:
      return Value::from_time(0);
    case ValueKind::kString:
      break;
  }
  if (type.is_uuid()) return Value::from_string(kNilUuid);
  const bool is_padded = type.id == TypeId::kChar && type.get_charset() == Charset::kBinary;
  return Value::from_string({kZeroBytes, is_padded ? std::min(type.length, kMaxCharLength) : 0});
}

ColumnMetadata get_column_metadata(const Type& type, const Collation* result_collation) {
  const Collation* collation = &get_default_collation(Charset::kBinary);
  if (type.get_charset() != Charset::kBinary) {
    collation = result_collation != nullptr ? result_collation : type.collation;
  }
  // The limit of a TEXT type is in bytes, each of which a conversion can make a character.
  const bool is_byte_count = type.is_large_object() && result_collation == nullptr;
  const std::uint64_t length = std::uint64_t{type.get_display_length()} *
                               (is_byte_count ? 1 : get_max_character_bytes(collation->charset));
  constexpr std::uint8_t kProtocolFloatingScale = 31;
  constexpr std::uint8_t kGeometryProtocolType = 255;
  return {type.is_geometry() ? kGeometryProtocolType : get_traits(type.id).protocol_type,
          get_protocol_id(*collation),
          static_cast<std::uint32_t>(std::min<std::uint64_t>(length, ~0U)),
          get_protocol_flags(type),
          type.is_floating() ? std::min(type.scale, kProtocolFloatingScale) : type.scale};
}

}  // namespace tenantdb::sql
