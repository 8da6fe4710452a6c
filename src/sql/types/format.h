#pragma once

#include <string>

#include "sql/types/expression_type.h"
#include "sql/types/temporal.h"
#include "sql/types/time_zone.h"

namespace tenantdb::sql {

// Appends the text protocol's form of a non-null value, in the type's character set. `time_zone`
// applies to TIMESTAMP.
void append_text(std::string& output, Value value, const ExpressionType& type,
                 const TimeZone& time_zone);
std::string format_value(Value value, const ExpressionType& type, const TimeZone& time_zone = {});

// The fields of a non-null temporal value as a client sees them.
CivilTime get_civil_time(Value value, const Type& type, const TimeZone& time_zone);

// Appends `text` as a string literal in single quotes, escaped as SHOW CREATE TABLE does.
void append_quoted(std::string& output, std::string_view text);

}  // namespace tenantdb::sql
