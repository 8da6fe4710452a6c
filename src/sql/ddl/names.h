#pragma once

#include <cstddef>
#include <string_view>

#include "sql/error.h"

namespace tenantdb::sql {

inline constexpr std::size_t kMaxNameLength = 64;

// Throws `number` unless `name` can name an object of the `kind`, such as "table".
void validate_name(std::string_view name, std::string_view kind, ErrorNumber number);
void validate_comment(std::string_view comment, std::string_view object_name,
                      std::size_t max_length);

}  // namespace tenantdb::sql
