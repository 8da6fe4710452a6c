#pragma once

#include <boost/json/value.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

// The admin API: `POST /v1/<operation>` with a JSON object on one line, which the bytes of an
// attachment may follow. The response is a JSON object or a stream. docs/cli.md lists operations.
namespace tenantdb::server {

namespace json = boost::json;

inline constexpr std::string_view kOperationPrefix = "/v1/";

Result<json::object> parse_object(std::string_view text);

// {"error":{"code":"not_found","message":"…"}}
std::string encode_error(const Error& error);
Error decode_error(std::string_view text);
unsigned get_http_status(ErrorCode code);

// The accessors throw std::invalid_argument for a missing member or one of another type. The API
// server and main() turn that into an error.
std::string get_text(const json::object& object, std::string_view key);
std::uint64_t get_number(const json::object& object, std::string_view key);
// These treat a missing or null member as absent or false.
std::optional<std::string> find_text(const json::object& object, std::string_view key);
std::optional<std::uint64_t> find_number(const json::object& object, std::string_view key);
bool get_flag(const json::object& object, std::string_view key);

template <typename T>
json::value encode_optional(const std::optional<T>& value) {
  return value ? json::value(*value) : json::value();
}

// The first byte of each line of "log/read".
enum class LogLineKind : char { kCommitStart = 'S', kChange = 'C', kCommitEnd = 'E' };

}  // namespace tenantdb::server
