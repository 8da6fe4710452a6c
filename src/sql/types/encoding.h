#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "sql/types/type.h"

// The stored encodings of values and types; docs/sql-functions.md gives the formats.
namespace tenantdb::sql {

// Appends bytes that order as compare_values does and are equal exactly when the values are, so
// they serve as index, sort and hash keys. No key is a prefix of another of the same type, so
// concatenated keys order column by column and inverted bytes order descending. Keys cannot be
// decoded. They depend on the type's collation only: equal integers and decimals have equal keys,
// as have equal dates and datetimes. A nonzero `prefix_length` limits a string's characters.
void append_key(std::string& key, Value value, const Type& type, std::uint32_t prefix_length = 0);

// A key for the UTF-8 name of a routine, an event or a variable, which ignores letter case.
std::string make_name_key(std::string_view name);
// The key of NULL is this one byte. Every other key starts with a greater byte, below 0xFF.
inline constexpr char kNullKey = '\x00';

// Appends bytes that begin the key of every string of `type` that starts with `prefix`.
void append_key_prefix(std::string& key, std::string_view prefix, const Type& type);

// A value that append_key accepts for a column, to search its index for a comparison's operand.
// Requires: the comparison came from ExpressionFactory with the bare column as its other operand.
struct KeyProbe {
  Value value;
  // The sign of `value` minus the operand. No value of the column lies strictly between them.
  int order = 0;
};
KeyProbe make_key_probe(Value operand, const Type& column_type, Arena& arena);

// Appends a compact, self-describing encoding of any value, including NULL.
void append_value(std::string& output, Value value);
// Consumes one value from `input` and throws error 1030 when it is malformed. A string refers
// to `input`; `arena` holds decimals of more than 18 digits.
Value read_value(std::string_view& input, Arena& arena);
// Consumes `count` values, or all that there are.
void skip_values(std::string_view& input, std::size_t count);

void append_type(std::string& output, const Type& type);
Type read_type(std::string_view& input);

}  // namespace tenantdb::sql
