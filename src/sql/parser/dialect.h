#pragma once

#include <cstdint>
#include <string_view>

#include "sql/sql_mode.h"
#include "sql/types/charset.h"

namespace tenantdb::sql {

// The bits of sql_mode that change how text is parsed, and the character set of the text.
struct Dialect {
  bool ansi_quotes = false;
  bool no_backslash_escapes = false;
  bool pipes_as_concat = false;
  bool high_not_precedence = false;
  bool real_as_float = false;
  Charset charset = Charset::kUtf8mb4;
};

inline Dialect make_dialect(SqlMode mode, Charset charset) {
  return {.ansi_quotes = mode.has(SqlMode::kAnsiQuotes),
          .no_backslash_escapes = mode.has(SqlMode::kNoBackslashEscapes),
          .pipes_as_concat = mode.has(SqlMode::kPipesAsConcat),
          .high_not_precedence = mode.has(SqlMode::kHighNotPrecedence),
          .real_as_float = mode.has(SqlMode::kRealAsFloat),
          .charset = charset};
}

// Applications choose features by this text, so it names the MariaDB release that is imitated.
inline constexpr std::string_view kServerVersion = "10.11.19-MariaDB-tenantdb";
// Executable comments for later versions are skipped.
inline constexpr std::uint32_t kServerVersionId = 101119;

}  // namespace tenantdb::sql
