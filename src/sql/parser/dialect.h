#pragma once

#include <cstdint>

namespace tenantdb::sql {

// The bits of sql_mode that change how text is parsed.
struct Dialect {
  bool ansi_quotes = false;
  bool no_backslash_escapes = false;
  bool pipes_as_concat = false;
  bool high_not_precedence = false;
  bool real_as_float = false;
};

// Executable comments for later versions are skipped.
inline constexpr std::uint32_t kServerVersionId = 101119;

}  // namespace tenantdb::sql
