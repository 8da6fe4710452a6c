#pragma once

#include <string_view>

#include "sql/catalog/program_definition.h"

namespace tenantdb::sql {

// Whether the body of `program` has a name that `database` qualifies. Strings count too, since they
// can become statements.
bool has_database_qualifier(const ProgramDefinition& program, std::string_view database);

}  // namespace tenantdb::sql
