#include "mysql/owner/slow_query.h"

#include "sql/parser/lexer.h"

namespace tenantdb::mysql {

std::string redact_statement(std::string_view text, const sql::SessionStatus& status) {
  constexpr std::size_t kMaxBytes = 1024;
  // Double quotes are always read as strings: sql_mode may have changed within `text`.
  sql::Lexer lexer(text, {.no_backslash_escapes = status.has_no_backslash_escapes});
  std::string redacted;
  const char* previous_end = nullptr;
  while (redacted.size() < kMaxBytes) {
    const sql::Token token = lexer.read_token();
    if (token.type == sql::TokenType::kEnd || token.type == sql::TokenType::kInvalid) {
      break;
    }
    if (previous_end != nullptr && token.text.data() != previous_end) {
      redacted.push_back(' ');
    }
    const bool is_literal = token.type >= sql::TokenType::kInteger;
    redacted.append(is_literal ? "?" : token.text.substr(0, kMaxBytes - redacted.size()));
    previous_end = token.text.data() + token.text.size();
  }
  return redacted;
}

}  // namespace tenantdb::mysql
