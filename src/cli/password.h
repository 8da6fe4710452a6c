#pragma once

#include <optional>
#include <string>

#include "base/result.h"

namespace tenantdb::cli {

struct ChosenPassword {
  std::string text;
  bool is_generated = false;
};

// Returns `option`, or else the only line of standard input, or if that is empty 144 random bits as
// URL-safe base64. On a terminal it prompts and hides the input. It refuses input with further
// lines, such as the list of names that a shell loop is reading.
Result<ChosenPassword> choose_password(const std::optional<std::string>& option);

// Refuses an empty password, with which the login would need none.
Result<void> validate_password_option(const std::optional<std::string>& option);

}  // namespace tenantdb::cli
