#include "server/admin/protocol.h"

#include <algorithm>
#include <array>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <stdexcept>

namespace tenantdb::server {
namespace {

struct ErrorKind {
  ErrorCode code;
  std::string_view name;
  unsigned http_status;
};

// The first entry also stands for every code and name that is not listed.
constexpr std::array<ErrorKind, 15> kErrorKinds = {{
    {ErrorCode::kInternal, "internal", 500},
    {ErrorCode::kInvalidArgument, "invalid_argument", 400},
    {ErrorCode::kPermissionDenied, "permission_denied", 403},
    {ErrorCode::kNotFound, "not_found", 404},
    {ErrorCode::kAlreadyExists, "already_exists", 409},
    {ErrorCode::kFailedPrecondition, "failed_precondition", 409},
    {ErrorCode::kNotOwner, "not_owner", 421},
    {ErrorCode::kResourceExhausted, "resource_exhausted", 429},
    {ErrorCode::kCorruption, "corruption", 500},
    {ErrorCode::kIoError, "io_error", 500},
    {ErrorCode::kUnavailable, "unavailable", 503},
    {ErrorCode::kCancelled, "cancelled", 503},
    {ErrorCode::kTimeout, "timeout", 504},
    {ErrorCode::kOutcomeUnknown, "outcome_unknown", 504},
    {ErrorCode::kNoSpace, "no_space", 507},
}};

template <typename T>
const ErrorKind& find_error_kind(T ErrorKind::*member, const T& value) {
  const auto kind = std::ranges::find(kErrorKinds, value, member);
  return kind == kErrorKinds.end() ? kErrorKinds.front() : *kind;
}

const json::value* find_member(const json::object& object, std::string_view key) {
  const json::value* value = object.if_contains(key);
  return value != nullptr && !value->is_null() ? value : nullptr;
}

[[noreturn]] void throw_type_error(std::string_view key, std::string_view expected) {
  throw std::invalid_argument(fmt::format("JSON member \"{}\": expected {}", key, expected));
}

}  // namespace

Result<json::object> parse_object(std::string_view text) {
  json::error_code error;
  json::parse_options options;
  options.allow_invalid_utf8 = true;  // Passwords and paths are bytes.
  json::value value = json::parse(text, error, {}, options);
  if (error || !value.is_object()) {
    return make_error(ErrorCode::kInvalidArgument, "expected a JSON object: {}",
                      error ? error.message() : "found another value");
  }
  return std::move(value.get_object());
}

std::string encode_error(const Error& error) {
  const json::object details = {{"code", find_error_kind(&ErrorKind::code, error.code).name},
                                {"message", error.message}};
  return json::serialize(json::object{{"error", details}});
}

Error decode_error(std::string_view text) {
  const Result<json::object> body = parse_object(text);
  const json::value* details = body ? body->if_contains("error") : nullptr;
  if (details == nullptr || !details->is_object()) {
    return make_error(ErrorCode::kInternal, "unexpected response: {}", text);
  }
  const std::string name = get_text(details->get_object(), "code");
  return {find_error_kind<std::string_view>(&ErrorKind::name, name).code,
          get_text(details->get_object(), "message")};
}

unsigned get_http_status(ErrorCode code) {
  return find_error_kind(&ErrorKind::code, code).http_status;
}

std::optional<std::string> find_text(const json::object& object, std::string_view key) {
  return find_member(object, key) != nullptr ? std::optional(get_text(object, key)) : std::nullopt;
}

std::optional<std::uint64_t> find_number(const json::object& object, std::string_view key) {
  return find_member(object, key) != nullptr ? std::optional(get_number(object, key))
                                             : std::nullopt;
}

std::string get_text(const json::object& object, std::string_view key) {
  const json::value* value = find_member(object, key);
  if (value == nullptr || !value->is_string()) {
    throw_type_error(key, "a string");
  }
  return std::string(value->get_string());
}

std::uint64_t get_number(const json::object& object, std::string_view key) {
  const json::value* value = find_member(object, key);
  json::error_code error;
  const auto number = value != nullptr ? value->to_number<std::uint64_t>(error) : 0;
  if (value == nullptr || error) {
    throw_type_error(key, "a non-negative integer");
  }
  return number;
}

bool get_flag(const json::object& object, std::string_view key) {
  const json::value* value = find_member(object, key);
  if (value != nullptr && !value->is_bool()) {
    throw_type_error(key, "true or false");
  }
  return value != nullptr && value->get_bool();
}

}  // namespace tenantdb::server
