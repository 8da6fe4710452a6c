#include "sql/executor/foreign_key_values.h"

#include <string>

#include "sql/catalog/foreign_key_index.h"
#include "sql/types/encoding.h"

namespace tenantdb::sql {
namespace {

bool have_equal_keys(Value left, Value right, const Type& type) {
  std::string left_key;
  std::string right_key;
  append_key(left_key, left, type, 0);
  append_key(right_key, right, type, 0);
  return left_key == right_key;
}

}  // namespace

std::optional<Value> convert_foreign_key_value(Value value, const Type& from, const Type& to,
                                               ConversionContext context) {
  if (have_same_definition(from, to)) return value;
  Diagnostics discarded_warnings;
  context.diagnostics = &discarded_warnings;
  context.are_warnings_errors = false;
  const bool is_compatible = are_types_compatible(from, to);
  // As in InnoDB, two ENUM or SET columns match by number.
  const ExpressionType source_type(
      is_compatible && from.has_members() ? make_integer_type(TypeId::kBigInt, true) : from);
  const Value converted = convert_for_assignment(value, source_type, to, {}, context);
  const Value restored =
      is_compatible ? converted
                    : convert_for_assignment(converted, ExpressionType(to), from, {}, context);
  return have_equal_keys(value, restored, from) ? std::optional(converted) : std::nullopt;
}

}  // namespace tenantdb::sql
