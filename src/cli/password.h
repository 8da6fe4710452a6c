#pragma once

#include <string>

#include "base/result.h"

namespace tenantdb::cli {

// Reads one line from standard input, without its line ending or byte order mark. On a terminal it
// shows `prompt` and hides the input.
// Refuses input with further lines, such as the list of names that a shell loop is reading.
Result<std::string> read_password(std::string_view prompt);

// 144 random bits, as URL-safe base64.
Result<std::string> generate_password();

}  // namespace tenantdb::cli
