#pragma once

#include <string>
#include <vector>

#include "sql/session/session_context.h"

// The system variables whose assignments end with the program that makes them, as in MariaDB.
// Other assignments, such as that of time_zone, stay in force for the session.
namespace tenantdb::sql {

// Each entry is "name=value".
using SavedVariables = std::vector<std::string>;

// Returns the current values of the variables that the exit of a program of `kind` restores.
SavedVariables save_variables(SessionContext& context, ProgramKind kind);
void restore_variables(SessionContext& context, const SavedVariables& saved);

}  // namespace tenantdb::sql
