#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/types/collation.h"
#include "sql/types/value.h"

namespace tenantdb::sql {

// Part of the stored format: append only. BINARY, VARBINARY and the BLOB types are kChar, kVarchar
// and the TEXT types with the binary collation.
enum class TypeId : std::uint8_t {
  kNull,
  kTinyInt,
  kSmallInt,
  kMediumInt,
  kInt,
  kBigInt,
  kDecimal,
  kFloat,
  kDouble,
  kBit,
  kYear,
  kDate,
  kTime,
  kDatetime,
  kTimestamp,
  kChar,
  kVarchar,
  kTinyText,
  kText,
  kMediumText,
  kLongText,
  kJson,  // LONGTEXT in utf8mb4_bin that holds valid JSON, as in MariaDB.
  kEnum,
  kSet,
};

// The result of COERCIBILITY(). The collation of the lower value wins.
enum class Coercibility : std::uint8_t {
  kExplicit,
  kNone,
  kImplicit,  // Columns.
  kSystemConstant,
  kLiteral,
  kNumeric,
  kIgnorable,
};

// The scale of FLOAT and DOUBLE without (M,D).
inline constexpr std::uint8_t kFloatingScale = 39;

// The numbers up to kCollection are those of well-known binary. All are part of the stored format.
enum class GeometryKind : std::uint8_t {
  kNone,
  kPoint,
  kLineString,
  kPolygon,
  kMultiPoint,
  kMultiLineString,
  kMultiPolygon,
  kCollection,
  kAny,
};

struct ExpressionType;

// A data type, as a column or a routine's result declares it.
struct Type {
  Type() = default;
  explicit Type(TypeId type_id) : id(type_id) {}
  // These would drop the traits silently; see ExpressionType::get_column_type.
  Type(const ExpressionType&) = delete;
  Type& operator=(const ExpressionType&) = delete;

  TypeId id = TypeId::kNull;
  bool is_unsigned = false;
  bool is_zerofill = false;
  bool is_nullable = true;
  GeometryKind geometry = GeometryKind::kNone;  // Set on a LONGBLOB; see geometry.h.
  Coercibility coercibility = Coercibility::kImplicit;
  std::uint8_t scale = 0;  // Fractional digits of a number or of seconds.
  // Display width of integers, FLOAT and DOUBLE; precision of DECIMAL; bits of BIT; characters of
  // other strings than TEXT, whose limit is in bytes.
  std::uint32_t length = 0;
  const Collation* collation = nullptr;                     // Set exactly when has_collation().
  std::shared_ptr<const std::vector<std::string>> members;  // ENUM and SET, in the type's charset.

  bool is_integer() const { return id >= TypeId::kTinyInt && id <= TypeId::kBigInt; }
  bool is_floating() const { return id == TypeId::kFloat || id == TypeId::kDouble; }
  bool is_numeric() const { return id >= TypeId::kTinyInt && id <= TypeId::kYear; }
  bool is_temporal() const { return id >= TypeId::kDate && id <= TypeId::kTimestamp; }
  bool is_string() const { return id >= TypeId::kChar && id <= TypeId::kJson; }
  bool is_large_object() const { return id >= TypeId::kTinyText && id <= TypeId::kJson; }
  bool is_uuid() const { return collation != nullptr && collation->is_uuid; }
  bool is_geometry() const { return geometry != GeometryKind::kNone; }
  bool has_members() const { return id >= TypeId::kEnum; }
  bool has_collation() const { return id >= TypeId::kChar; }
  Charset get_charset() const { return collation ? collation->charset : Charset::kBinary; }

  // The kind of this type's non-null values.
  ValueKind get_value_kind() const;
  // The maximum number of characters in a value's text form.
  std::uint32_t get_display_length() const;
  // The maximum number of decimal digits of a value in a numeric context.
  int get_precision() const;

  Type with_nullable(bool nullable) const {
    Type type = *this;
    type.is_nullable = nullable;
    return type;
  }
};

// All return nullable types. A `display_width` of 0 selects the default.
Type make_integer_type(TypeId id, bool is_unsigned = false, std::uint32_t display_width = 0);
Type make_decimal_type(int precision, int scale, bool is_unsigned = false);
Type make_floating_type(TypeId id = TypeId::kDouble);
Type make_bit_type(std::uint32_t bit_count);
Type make_year_type();
Type make_temporal_type(TypeId id, int scale = 0);
// `length` applies to kChar and kVarchar.
Type make_string_type(TypeId id, const Collation& collation, std::uint32_t length = 0);
Type make_json_type();
Type make_uuid_type();
Type make_geometry_type(GeometryKind kind);
Type make_member_type(TypeId id, const Collation& collation, std::vector<std::string> members);
// VARCHAR, or the smallest TEXT type when `character_count` is too large for it.
Type make_string_type_for_length(const Collation& collation, std::uint64_t character_count);

// Throws the error for a column of `type` whose length, precision, scale or members are invalid.
void validate_column_type(const Type& type, std::string_view column_name);

// Whether both types have the same values and encodings. Ignores nullability and coercibility.
bool have_same_definition(const Type& left, const Type& right);

// The text of SHOW COLUMNS, such as "bigint(20) unsigned", in UTF-8; and its first word.
std::string format_type(const Type& type);
std::string_view get_type_name(const Type& type);

// The index of an ENUM's or SET's member.
std::optional<std::size_t> find_member(const Type& type, std::string_view name);

// The value that a NOT NULL column without a default takes: 0, '', the zero date, the first member.
Value get_implicit_default(const Type& type);

// The type-dependent fields of a column definition packet.
struct ColumnMetadata {
  std::uint8_t protocol_type;
  std::uint16_t collation_id;
  std::uint32_t length;
  std::uint16_t flags;
  std::uint8_t decimals;
};

// `result_collation` is null when @@character_set_results is NULL.
ColumnMetadata get_column_metadata(const Type& type, const Collation* result_collation);

}  // namespace tenantdb::sql
