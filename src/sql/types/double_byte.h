#pragma once

#include <string_view>

#include "sql/types/charset.h"

// The mappings of big5, gbk and sjis. A code is a character's one or two bytes as a big-endian
// number. Both functions require is_double_byte(charset) and an argument above ASCII, and return 0
// if it has no counterpart.
namespace tenantdb::sql {

char32_t get_double_byte_code_point(std::uint16_t code, Charset charset);
std::uint16_t get_double_byte_code(char32_t code_point, Charset charset);

}  // namespace tenantdb::sql
