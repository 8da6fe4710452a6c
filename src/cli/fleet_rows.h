#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "cli/admin_client.h"

namespace tenantdb::cli {

// A list to which every server contributes.
struct FleetRows {
  // kUnavailable if a server did not answer. `subject` names the rows, in the plural.
  Result<void> check_complete(std::string_view subject) const;

  json::array rows;
  std::vector<std::string> error_messages;  // One for each server that did not answer.
};

// Concatenates the arrays `key` of the successful `responses`.
FleetRows collect_rows(std::vector<Result<json::object>> responses, std::string_view key);

}  // namespace tenantdb::cli
