#pragma once

#include <string>
#include <string_view>

#include "sql/session.h"

namespace tenantdb::mysql {

// Returns the first kilobyte of `text` without comments and with "?" for each literal, so that it
// holds no password and no customer data. The result is UTF-8.
std::string redact_statement(std::string_view text, const sql::SessionStatus& status,
                             sql::Charset charset = sql::Charset::kUtf8mb4);
// As redact_statement(), for any sql_mode and character set. It omits the text from the first point
// at which those decide where a quotation ends.
std::string redact_unambiguous_prefix(std::string_view text);

}  // namespace tenantdb::mysql
