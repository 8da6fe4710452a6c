#include "base/log.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include <array>

#include "base/ids.h"

namespace tenantdb {

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                  spdlog::level::err};
  const auto spdlog_level = kLevels.at(to_number(level));
  if (spdlog::should_log(spdlog_level)) {
    spdlog::log(spdlog_level, escape_control_characters(fmt::vformat(format, arguments)));
  }
}

std::string escape_control_characters(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    if (absl::ascii_iscntrl(character)) {
      escaped += fmt::format("\\x{:02x}", static_cast<int>(character));
    } else {
      escaped += character;
    }
  }
  return escaped;
}

}  // namespace tenantdb
