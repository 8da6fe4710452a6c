#pragma once

#include <bit>
#include <cstdint>
#include <string_view>

#include "sql/types/arena.h"
#include "sql/types/decimal.h"

namespace tenantdb::sql {

enum class ValueKind : std::uint8_t {
  kNull,
  kInteger,   // Signed integer types.
  kUnsigned,  // Unsigned integer types, BIT, YEAR, ENUM (ordinal from 1) and SET (bit mask).
  kDecimal,
  kDouble,    // FLOAT and DOUBLE.
  kString,    // Bytes in the type's character set.
  kDatetime,  // DATE, DATETIME and TIMESTAMP (in UTC), packed as in temporal.h.
  kTime,
};

// The type of a parameter, where the kind of its value does not determine it.
enum class ParameterHint : std::uint8_t {
  kNone,
  kBlob,
  kUuid,
  kDate,
  // A zero that replaces a value with a field out of range.
  kInvalidDate,
  kInvalidTimeOrDatetime,
};

// A trivially copyable SQL value of 16 bytes, interpreted through a Type. Strings and decimals of
// more than 18 digits refer to memory that the value does not own.
class Value {
 public:
  Value() = default;  // NULL.

  static Value from_integer(std::int64_t number) { return {ValueKind::kInteger, number}; }
  static Value from_boolean(bool condition) { return from_integer(condition ? 1 : 0); }
  static Value from_unsigned(std::uint64_t number) {
    return {ValueKind::kUnsigned, static_cast<std::int64_t>(number)};
  }
  static Value from_double(double number) {
    return {ValueKind::kDouble, std::bit_cast<std::int64_t>(number)};
  }
  static Value from_datetime(std::int64_t packed) { return {ValueKind::kDatetime, packed}; }
  static Value from_time(std::int64_t microseconds) { return {ValueKind::kTime, microseconds}; }
  static Value from_string(std::string_view bytes) {
    Value value(ValueKind::kString, 0);
    value.data_ = bytes.data();
    value.size_ = static_cast<std::uint32_t>(bytes.size());
    return value;
  }
  // A string parameter that is binary, whatever the client's character set.
  static Value from_blob(std::string_view bytes) {
    Value value = from_string(bytes);
    value.hint_ = ParameterHint::kBlob;
    return value;
  }
  static Value from_uuid(std::string_view text) {
    Value value = from_string(text);
    value.hint_ = ParameterHint::kUuid;
    return value;
  }
  // A temporal parameter whose type is DATE instead of DATETIME.
  static Value from_date(std::int64_t packed) {
    Value value = from_datetime(packed);
    value.hint_ = ParameterHint::kDate;
    return value;
  }
  // The replacement for a temporal parameter with a field out of range, given its type's `zero`.
  static Value from_invalid_temporal(Value zero) {
    zero.hint_ =
        zero.is_date() ? ParameterHint::kInvalidDate : ParameterHint::kInvalidTimeOrDatetime;
    return zero;
  }
  static Value from_small_decimal(std::int64_t coefficient, int scale) {
    Value value(ValueKind::kDecimal, coefficient);
    value.scale_ = static_cast<std::uint8_t>(scale);
    return value;
  }
  static Value from_decimal(const Decimal& number, Arena& arena);

  ValueKind kind() const { return kind_; }
  bool is_null() const { return kind_ == ValueKind::kNull; }
  bool is_integral() const { return kind_ == ValueKind::kInteger || kind_ == ValueKind::kUnsigned; }
  ParameterHint get_hint() const { return hint_; }
  bool is_blob() const { return hint_ == ParameterHint::kBlob; }
  bool is_date() const {
    return hint_ == ParameterHint::kDate || hint_ == ParameterHint::kInvalidDate;
  }
  bool is_invalid_temporal() const { return hint_ >= ParameterHint::kInvalidDate; }
  bool is_small_decimal() const { return kind_ == ValueKind::kDecimal && size_ == 0; }

  // The accessors do not convert (see conversion.h). The first two reinterpret the 64 bits of an
  // integer, a packed temporal value or a small decimal's coefficient.
  std::int64_t as_integer() const { return integer_; }
  std::uint64_t as_unsigned() const { return static_cast<std::uint64_t>(integer_); }
  __int128 as_wide_integer() const {
    return kind_ == ValueKind::kUnsigned ? __int128{as_unsigned()} : __int128{integer_};
  }
  double as_double() const { return std::bit_cast<double>(integer_); }
  std::string_view as_string() const { return {data_, size_}; }
  // Also accepts integers.
  Decimal as_decimal() const;
  int small_decimal_scale() const { return scale_; }

  // The fractional digits of a TIME or DATETIME parameter's type, or 0 if its value decides them.
  std::uint8_t get_declared_scale() const { return declared_scale_; }
  void set_declared_scale(std::uint8_t scale) { declared_scale_ = scale; }

  // The collation of a string parameter, or 0 for the connection's. It uses the bytes of the
  // scales.
  std::uint16_t get_collation_id() const {
    return kind_ == ValueKind::kString ? scale_ << 8 | declared_scale_ : 0;
  }
  void set_collation_id(std::uint16_t id) {
    scale_ = static_cast<std::uint8_t>(id >> 8);
    declared_scale_ = static_cast<std::uint8_t>(id);
  }

  // The memory that the value refers to; empty when the value is self-contained.
  std::string_view get_external_bytes() const {
    return size_ == 0 ? std::string_view() : std::string_view(data_, size_);
  }
  // The same value, referring to `data`, which holds a copy of the external bytes.
  Value relocate(const char* data) const {
    Value value = *this;
    if (size_ != 0) value.data_ = data;
    return value;
  }
  Value copy_to(Arena& arena) const {
    return size_ == 0 ? *this : relocate(arena.copy(get_external_bytes()).data());
  }

 private:
  Value(ValueKind kind, std::int64_t integer) : integer_(integer), kind_(kind) {}

  union {
    std::int64_t integer_ = 0;
    const char* data_;
  };
  std::uint32_t size_ = 0;
  ValueKind kind_ = ValueKind::kNull;
  std::uint8_t scale_ = 0;
  ParameterHint hint_ = ParameterHint::kNone;
  std::uint8_t declared_scale_ = 0;
};

// A value that owns its memory, for literals, defaults and variables.
class OwnedValue {
 public:
  OwnedValue() = default;
  explicit OwnedValue(Value value) : value_(value), bytes_(value.get_external_bytes()) {}

  void assign(Value value) {
    bytes_.assign(value.get_external_bytes());
    value_ = value;
  }
  // Valid until this object is changed or moved.
  Value get() const { return value_.relocate(bytes_.data()); }

 private:
  Value value_;
  std::string bytes_;
};

}  // namespace tenantdb::sql
