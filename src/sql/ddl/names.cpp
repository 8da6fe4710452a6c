#include "sql/ddl/names.h"

#include "sql/types/charset.h"

namespace tenantdb::sql {

void validate_name(std::string_view name, std::string_view kind, ErrorNumber number) {
  const std::string_view prefix = get_prefix(name, kMaxNameLength, Charset::kUtf8mb4);
  if (prefix.size() < name.size() && kind != "table" && kind != "database") {
    throw_error(ErrorNumber::kIdentifierTooLong, "Identifier name '{}' is too long", prefix);
  }
  if (name.empty() || prefix.size() < name.size() || name.back() == ' ' ||
      name.find('\0') != std::string_view::npos ||
      get_valid_length(name, Charset::kUtf8mb3) != name.size()) {
    throw_error(number, "Incorrect {} name '{}'", kind, prefix);
  }
}

void validate_comment(std::string_view comment, std::string_view object_name,
                      std::size_t max_length) {
  if (count_characters(comment, Charset::kUtf8mb4) > max_length) {
    throw_error(ErrorNumber::kCommentTooLong, "Comment for '{}' is too long (max = {})",
                object_name, max_length);
  }
}

}  // namespace tenantdb::sql
