#pragma once

#include <optional>

#include "sql/types/conversion.h"

namespace tenantdb::sql {

// Converts the non-null value of a foreign key's column to the type of the other side's column.
// Returns nullopt, without a warning, if that type has no equal value.
std::optional<Value> convert_foreign_key_value(Value value, const Type& from, const Type& to,
                                               ConversionContext context);

}  // namespace tenantdb::sql
