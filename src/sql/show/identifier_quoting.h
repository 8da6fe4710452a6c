#pragma once

#include <string>
#include <string_view>

#include "sql/sql_mode.h"

namespace tenantdb::sql {

// Rewrites the backquoted identifiers of `statement`, which is in the default dialect, with the
// quotes of `mode`. Without `quotes_all`, only those that need quotes keep them.
std::string requote_identifiers(std::string_view statement, SqlMode mode, bool quotes_all);

}  // namespace tenantdb::sql
