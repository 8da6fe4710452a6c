#include "sql/inspect/program_qualifiers.h"

#include <absl/strings/ascii.h>

#include "sql/parser/lexer.h"
#include "sql/stack_check.h"

namespace tenantdb::sql {
namespace {

class QualifierSearch {
 public:
  QualifierSearch(std::string_view database, Dialect dialect)
      : database_(database), dialect_(dialect) {}

  bool search_tokens(std::string_view text, bool is_string) {
    check_stack();
    Lexer lexer(text, dialect_);
    Token previous;
    for (Token token = lexer.read_token();
         token.type != TokenType::kEnd && token.type != TokenType::kInvalid;
         previous = std::exchange(token, lexer.read_token())) {
      if (token.type >= TokenType::kString) {
        if (search_string(decode_token(token, dialect_, arena_))) {
          return true;
        }
      } else if (is_database_name(token)) {
        Lexer lookahead = lexer;
        const bool has_period = lookahead.read_token().matches(".");
        lookahead.read_token();
        // In a string, a name after a slash is part of a URL or path, unless it is called.
        if (has_period &&
            (!is_string || !previous.matches("/") || lookahead.read_token().matches("("))) {
          return true;
        }
      }
    }
    return false;
  }

 private:
  bool is_database_name(const Token& token) {
    return token.type >= TokenType::kWord && token.type <= TokenType::kQuotedIdentifier &&
           convert_code_page_to_utf8(decode_token(token, dialect_, arena_), dialect_.charset,
                                     arena_) == database_;
  }

  // A string may be only a part of a statement, with unbalanced quotes, so its text counts too.
  bool search_string(std::string_view contents) {
    const std::string_view text = convert_code_page_to_utf8(contents, dialect_.charset, arena_);
    for (std::size_t offset = text.find(database_); offset != std::string_view::npos;
         offset = text.find(database_, offset + 1)) {
      const char previous = offset == 0 ? ' ' : text[offset - 1];
      const std::size_t next = text.find_first_not_of("`\" \t\r\n", offset + database_.size());
      // These precede the end of a longer name, or a part of an address.
      const bool is_word_start = !absl::ascii_isalnum(previous) &&
                                 std::string_view("_$@/").find(previous) == std::string_view::npos;
      if (is_word_start && next != std::string_view::npos && text[next] == '.') {
        return true;
      }
    }
    return search_tokens(contents, /*is_string=*/true);
  }

  const std::string_view database_;
  const Dialect dialect_;
  Arena arena_;
};

}  // namespace

bool has_database_qualifier(const ProgramDefinition& program, std::string_view database) {
  return QualifierSearch(database, make_dialect(program.sql_mode, program.client_charset))
      .search_tokens(program.body, /*is_string=*/false);
}

}  // namespace tenantdb::sql
