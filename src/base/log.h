#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <string_view>

// Diagnostic messages, written to spdlog's default logger. Write them as
// "what happened: key=value key=value". Control characters are escaped.
namespace tenantdb {

enum class LogLevel : std::uint8_t { kDebug, kInfo, kWarning, kError };

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments);

template <typename... Arguments>
void log_debug(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::kDebug, format, fmt::make_format_args(arguments...));
}

template <typename... Arguments>
void log_info(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::kInfo, format, fmt::make_format_args(arguments...));
}

template <typename... Arguments>
void log_warning(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::kWarning, format, fmt::make_format_args(arguments...));
}

template <typename... Arguments>
void log_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::kError, format, fmt::make_format_args(arguments...));
}

// Replaces ASCII control characters with \xNN, so that `text` is safe in a log line or a terminal.
std::string escape_control_characters(std::string_view text);

}  // namespace tenantdb
