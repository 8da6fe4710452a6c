#pragma once

#include <stdexcept>
#include <string>

#include "base/file_system.h"
#include "server/admin/protocol.h"

// Files that hold one JSON object with a member "format_version".
namespace tenantdb::server {

inline Result<void> check_format_version(const json::object& object, std::uint64_t expected) {
  if (const std::uint64_t version = get_number(object, "format_version"); version != expected) {
    return make_error(ErrorCode::kCorruption, "unknown format_version={} expected={}", version,
                      expected);
  }
  return {};
}

// Parses `text` and calls `decode`, which may throw as the accessors of JSON values do.
template <typename T>
Result<T> decode_json(std::string_view text, Result<T> (*decode)(const json::object&)) {
  TDB_ASSIGN(const json::object object, parse_object(text));
  try {
    return decode(object);
  } catch (const std::logic_error& error) {
    return Error{ErrorCode::kCorruption, error.what()};
  }
}

// A missing file is kNotFound, and an invalid one is kCorruption. Blocks.
template <typename T>
Result<T> read_json_file(FileSystem& file_system, const std::string& path,
                         Result<T> (*decode)(const json::object&)) {
  TDB_ASSIGN(const std::string text, read_file(file_system, path));
  Result<T> value = decode_json(text, decode);
  if (!value) {
    return make_error(ErrorCode::kCorruption, "unreadable file: path={}: {}", path,
                      value.error().message);
  }
  return value;
}

}  // namespace tenantdb::server
