#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <vector>

#include "base/result.h"

namespace tenantdb::importer {

// What prevents the import of an account, and what would differ after it.
struct Findings {
  std::vector<std::string> blockers;
  std::vector<std::string> warnings;

  template <typename... Arguments>
  void add_blocker(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    blockers.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  template <typename... Arguments>
  void add_warning(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    warnings.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  Result<void> require_no_blockers() const {
    if (blockers.empty()) {
      return {};
    }
    constexpr std::ptrdiff_t kMaxShownCount = 5;
    const auto end = blockers.begin() + std::min(std::ssize(blockers), kMaxShownCount);
    return make_error(ErrorCode::kFailedPrecondition, "the account cannot be imported: {}{}",
                      fmt::join(blockers.begin(), end, " | "),
                      end != blockers.end() ? " | --check lists more" : "");
  }
};

}  // namespace tenantdb::importer
