#include "mysql/owner/slow_query.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "sql/parser/lexer.h"
#include "sql/types/charset.h"

namespace tenantdb::mysql {

std::string redact_statement(std::string_view text, const sql::SessionStatus& status,
                             sql::Charset charset) {
  constexpr std::size_t kMaxBytes = 1024;
  // Double quotes are always read as strings: sql_mode may have changed within `text`.
  sql::Lexer lexer(text,
                   {.no_backslash_escapes = status.has_no_backslash_escapes, .charset = charset});
  std::string redacted;
  const char* previous_end = nullptr;
  bool is_in_credentials = false;  // A mistyped statement may have a password without quotes.
  while (redacted.size() < kMaxBytes) {
    const sql::Token token = lexer.read_token();
    if (token.type == sql::TokenType::kEnd || token.type == sql::TokenType::kInvalid) {
      break;
    }
    if (previous_end != nullptr && token.text.data() != previous_end) {
      redacted.push_back(' ');
    }
    const absl::string_view word(token.text.data(), token.text.size());
    is_in_credentials &= word != ";";
    const bool is_hidden = token.type >= sql::TokenType::kInteger ||
                           (is_in_credentials && !absl::EqualsIgnoreCase(word, "BY"));
    is_in_credentials |= absl::EqualsIgnoreCase(word, "IDENTIFIED");
    redacted.append(is_hidden ? "?" : token.text.substr(0, kMaxBytes - redacted.size()));
    previous_end = token.text.data() + token.text.size();
  }
  sql::Arena arena;
  return std::string(
      sql::convert_charset(redacted, sql::is_code_page(charset) ? charset : sql::Charset::kBinary,
                           sql::Charset::kUtf8mb4, arena)
          .text);
}

std::string redact_unambiguous_prefix(std::string_view text) {
  const auto is_ambiguous = [](char byte, char next_byte) {
    return byte == '\\' ? next_byte == '\'' || next_byte == '"'
                        : (byte & 0x80) != 0 && next_byte == '`';
  };
  return redact_statement({text.begin(), std::ranges::adjacent_find(text, is_ambiguous)}, {});
}

}  // namespace tenantdb::mysql
