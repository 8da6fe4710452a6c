#pragma once

#include <string>
#include <string_view>

#include "sql/session.h"

namespace tenantdb::mysql {

// Returns the first kilobyte of `text` without comments and with "?" for each literal, so that it
// holds no password and no customer data.
std::string redact_statement(std::string_view text, const sql::SessionStatus& status,
                             sql::Charset charset = sql::Charset::kUtf8mb4);

}  // namespace tenantdb::mysql
