#include "cli/fleet_rows.h"

#include <fmt/format.h>

namespace tenantdb::cli {

Result<void> FleetRows::check_complete(std::string_view subject) const {
  if (error_messages.empty()) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable,
                    "the list lacks the {} of servers that did not answer: server_count={}: {}",
                    subject, error_messages.size(), fmt::join(error_messages, "; "));
}

FleetRows collect_rows(std::vector<Result<json::object>> responses, std::string_view key) {
  FleetRows result;
  for (Result<json::object>& response : responses) {
    if (!response) {
      result.error_messages.push_back(response.error().message);
      continue;
    }
    for (json::value& row : response->at(key).as_array()) {
      result.rows.push_back(std::move(row));
    }
  }
  return result;
}

}  // namespace tenantdb::cli
