#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "sql/parser/ast_expression.h"
#include "sql/parser/dialect.h"
#include "sql/types/arena.h"

namespace tenantdb::sql {

enum class TokenType : std::uint8_t {
  kEnd,
  kInvalid,
  kWord,           // A keyword or an unquoted identifier.
  kQualifiedWord,  // An unquoted identifier next to a period, which is never a keyword.
  kQuotedIdentifier,
  kSymbol,
  kUserVariable,  // With its '@' and any quotes.
  kInteger,
  kDecimal,
  kFloat,
  kString,
  kNationalString,
  kHexNumber,
  kHexString,
  kBitString,
};

struct Token {
  TokenType type = TokenType::kEnd;
  // A quoted token contains a doubled quote or a backslash escape.
  bool has_escapes = false;
  // The number of plain literals before this token.
  std::uint32_t literal_index = 0;
  std::string_view text;

  bool is_plain_literal() const {
    return type >= TokenType::kInteger && type <= TokenType::kString;
  }
  // Requires: is_plain_literal().
  ast::LiteralType get_literal_type() const;

  // `spelling` is a symbol or an upper-case keyword.
  bool matches(std::string_view spelling) const {
    if (text.size() != spelling.size() ||
        (type != TokenType::kWord && type != TokenType::kSymbol)) {
      return false;
    }
    for (std::size_t index = 0; index < spelling.size(); ++index) {
      const char byte = text[index];
      if ((byte >= 'a' && byte <= 'z' ? byte - ('a' - 'A') : byte) != spelling[index]) {
        return false;
      }
    }
    return true;
  }
};

// Splits text into tokens, skipping comments and entering executable ones. It never allocates or
// throws, and a copy serves as lookahead.
class Lexer {
 public:
  Lexer(std::string_view text, Dialect dialect);

  Token read_token();
  // What follows the last token, or an empty view if that is only white space and semicolons.
  std::string_view get_remaining_text() const;

 private:
  char peek_byte(std::size_t offset = 0) const {
    return offset < static_cast<std::size_t>(end_ - position_) ? position_[offset] : '\0';
  }
  void skip_bytes_of_class(std::uint8_t byte_class);
  // As skip_bytes_of_class(), but keeps both bytes of a double-byte character together.
  void skip_name(std::uint8_t byte_class);
  // Returns the first `byte` from `position_` that is a character of its own, or else `last`.
  const char* find_character(const char* last, char byte) const;
  // Both return false if a comment is not closed.
  bool skip_space_and_comments();
  bool skip_or_enter_block_comment();

  TokenType scan_token(Token& token);
  TokenType scan_word();
  TokenType scan_number();
  TokenType scan_quoted(Token& token);
  TokenType scan_quoted_digits(std::uint8_t digit_class, TokenType type);
  TokenType scan_variable(Token& token);
  TokenType scan_symbol();

  const char* position_;
  const char* end_;
  // The ends of the last identifier and of the last qualifying period.
  const char* identifier_end_ = nullptr;
  const char* period_end_ = nullptr;
  std::uint32_t literal_count_ = 0;
  Dialect dialect_;
  bool is_in_executable_comment_ = false;
};

// Returns the contents of a token without prefix and quotes: the unescaped string or identifier,
// or the bytes of a hexadecimal or bit literal. Allocates from `arena` only if it has to.
std::string_view decode_token(const Token& token, Dialect dialect, Arena& arena);

// Whether `word`, in any letter case, must be quoted to serve as an identifier.
bool is_reserved_word(std::string_view word);

}  // namespace tenantdb::sql
