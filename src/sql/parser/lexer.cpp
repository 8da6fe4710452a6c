#include "sql/parser/lexer.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

namespace tenantdb::sql {
namespace {

constexpr std::uint8_t kSpace = 1;
constexpr std::uint8_t kDigit = 2;
constexpr std::uint8_t kHexDigit = 4;
constexpr std::uint8_t kBitDigit = 8;
constexpr std::uint8_t kWordByte = 16;
constexpr std::uint8_t kVariableByte = 32;

constexpr auto kByteClasses = [] {
  std::array<std::uint8_t, 256> classes{};
  const auto add_range = [&classes](int first, int last, int byte_class) {
    for (int byte = first; byte <= last; ++byte) {
      classes[byte] |= byte_class;
    }
  };
  constexpr int kName = kWordByte | kVariableByte;
  add_range('\t', '\r', kSpace);
  add_range(' ', ' ', kSpace);
  add_range('0', '1', kBitDigit);
  add_range('0', '9', kDigit | kHexDigit | kName);
  add_range('a', 'f', kHexDigit);
  add_range('A', 'F', kHexDigit);
  add_range('a', 'z', kName);
  add_range('A', 'Z', kName);
  add_range('_', '_', kName);
  add_range('$', '$', kName);
  add_range(0x80, 0xff, kName);
  add_range('.', '.', kVariableByte);
  return classes;
}();

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

bool has_class(char byte, std::uint8_t byte_class) {
  return (kByteClasses[static_cast<unsigned char>(byte)] & byte_class) != 0;
}

bool is_quote(char byte) {
  return byte == '\'' || byte == '"' || byte == '`';
}

bool has_backslash_escapes(char quote, Dialect dialect) {
  return !dialect.no_backslash_escapes && (quote == '\'' || (quote == '"' && !dialect.ansi_quotes));
}

// Like MariaDB, skips the versions of MySQL 5.7 and later unless the comment is marked with 'M'.
bool is_supported_version(std::uint32_t version, bool is_mariadb_comment) {
  return version <= kServerVersionId && (is_mariadb_comment || version < 50700 || version > 99999);
}

// The clauses in mysqldump's comments for MySQL 8 that change what statements on a table do.
bool is_required_mysql_clause(std::string_view comment) {
  return comment.starts_with("/*!80016 NOT ENFORCED */") ||
         comment.starts_with("/*!80023 INVISIBLE */");
}

// In a script whose lines end with a lone CR, the first line comment would hide every statement.
bool has_statement_after_carriage_return(std::string_view comment) {
  return comment.find(';', comment.find('\r')) != std::string_view::npos;
}

char decode_escape(char byte) {
  switch (byte) {
    case '0':
      return '\0';
    case 'b':
      return '\b';
    case 'n':
      return '\n';
    case 'r':
      return '\r';
    case 't':
      return '\t';
    case 'Z':
      return '\x1a';
    default:
      return byte;
  }
}

std::string_view decode_quoted(std::string_view text, bool has_escapes, Dialect dialect,
                               Arena& arena) {
  const char quote = text.front();
  const std::string_view body = text.substr(1, text.size() - 2);
  if (!has_escapes) {
    return body;
  }
  const bool decodes_backslash = has_backslash_escapes(quote, dialect);
  char* const output = arena.allocate(body.size());
  std::size_t size = 0;
  for (std::size_t index = 0; index < body.size(); ++index) {
    char byte = body[index];
    if (is_double_byte(dialect.charset) &&
        starts_with_double_byte(body.substr(index), dialect.charset)) [[unlikely]] {
      output[size++] = std::exchange(byte, body[++index]);
    } else if (byte == quote) {
      ++index;
    } else if (byte == '\\' && decodes_backslash && body[index + 1] != '%' &&
               body[index + 1] != '_') {
      byte = decode_escape(body[++index]);
    }
    output[size++] = byte;
  }
  return {output, size};
}

// Decodes 0x41, x'41', 0b1 or b'1', padding with zero bits on the left.
std::string_view decode_digits(std::string_view text, std::size_t bits_per_digit, Arena& arena) {
  const std::string_view digits = text.substr(2, text.size() - (text.back() == '\'' ? 3 : 2));
  const std::size_t size = (digits.size() * bits_per_digit + 7) / 8;
  if (size == 0) {
    return "";
  }
  char* const output = arena.allocate(size);
  std::memset(output, 0, size);
  std::size_t bit_offset = size * 8 - digits.size() * bits_per_digit;
  for (const char digit : digits) {
    const int value = digit <= '9' ? digit - '0' : (digit | 0x20) - 'a' + 10;
    char& byte = output[bit_offset / 8];
    byte = static_cast<char>(byte << bits_per_digit | value);
    bit_offset += bits_per_digit;
  }
  return {output, size};
}

}  // namespace

ast::LiteralType Token::get_literal_type() const {
  switch (type) {
    case TokenType::kInteger:
      return ast::LiteralType::kInteger;
    case TokenType::kDecimal:
      return ast::LiteralType::kDecimal;
    case TokenType::kFloat:
      return ast::LiteralType::kFloat;
    default:
      return ast::LiteralType::kString;
  }
}

Lexer::Lexer(std::string_view text, Dialect dialect)
    : position_(text.data()), end_(text.data() + text.size()), dialect_(dialect) {
  if (text.starts_with(kByteOrderMark)) {
    position_ += kByteOrderMark.size();
  }
}

Token Lexer::read_token() {
  Token token;
  const bool is_well_formed = skip_space_and_comments();
  const char* const start = position_;
  token.type = is_well_formed ? scan_token(token) : TokenType::kInvalid;
  token.text = {start, static_cast<std::size_t>(position_ - start)};
  token.literal_index = literal_count_;
  literal_count_ += token.is_plain_literal() ? 1 : 0;
  return token;
}

std::string_view Lexer::get_remaining_text() const {
  const bool is_blank = std::all_of(
      position_, end_, [](char byte) { return byte == ';' || has_class(byte, kSpace); });
  return is_blank ? std::string_view() : std::string_view(position_, end_ - position_);
}

void Lexer::skip_bytes_of_class(std::uint8_t byte_class) {
  const char* position = position_;
  while (position != end_ && has_class(*position, byte_class)) {
    ++position;
  }
  position_ = position;
}

void Lexer::skip_name(std::uint8_t byte_class) {
  if (!is_double_byte(dialect_.charset)) [[likely]] {
    return skip_bytes_of_class(byte_class);
  }
  while (has_class(peek_byte(), byte_class)) {
    position_ += read_character_code({position_, end_}, dialect_.charset).length;
  }
}

const char* Lexer::find_character(const char* last, char byte) const {
  if (!is_double_byte(dialect_.charset)) [[likely]] {
    const void* match = std::memchr(position_, byte, last - position_);
    return match != nullptr ? static_cast<const char*>(match) : last;
  }
  const char* position = position_;
  while (position != last && *position != byte) {
    position += read_character_code({position, last}, dialect_.charset).length;
  }
  return position;
}

bool Lexer::skip_space_and_comments() {
  while (true) {
    skip_bytes_of_class(kSpace);
    const char byte = peek_byte();
    if (byte == '#' ||
        (byte == '-' && peek_byte(1) == '-' && static_cast<unsigned char>(peek_byte(2)) <= ' ')) {
      const char* const line_end = std::find(position_, end_, '\n');
      if (has_statement_after_carriage_return({position_, line_end})) {
        return false;
      }
      position_ = line_end;
    } else if (byte == '/' && peek_byte(1) == '*') {
      if (!skip_or_enter_block_comment()) {
        return false;
      }
    } else if (byte == '*' && is_in_executable_comment_ && peek_byte(1) == '/') {
      is_in_executable_comment_ = false;
      position_ += 2;
    } else {
      return position_ != end_ || !is_in_executable_comment_;
    }
  }
}

bool Lexer::skip_or_enter_block_comment() {
  const bool is_mariadb_comment = peek_byte(2) == 'M';
  const std::size_t marker_size = is_mariadb_comment ? 4 : 3;
  if (peek_byte(marker_size - 1) == '!') {
    std::size_t digit_count = 0;
    std::uint32_t version = 0;
    for (; digit_count < 6 && has_class(peek_byte(marker_size + digit_count), kDigit);
         ++digit_count) {
      version = version * 10 + (peek_byte(marker_size + digit_count) - '0');
    }
    const bool has_version = digit_count >= 5;
    if (!has_version || is_supported_version(version, is_mariadb_comment) ||
        is_required_mysql_clause({position_, end_})) {
      position_ += marker_size + (has_version ? digit_count : 0);
      is_in_executable_comment_ = true;
      return true;
    }
  }
  const std::size_t close_offset = std::string_view(position_, end_ - position_).find("*/", 2);
  if (close_offset == std::string_view::npos) {
    return false;
  }
  position_ += close_offset + 2;
  return true;
}

TokenType Lexer::scan_token(Token& token) {
  if (position_ == end_) {
    return TokenType::kEnd;
  }
  const char byte = *position_;
  if (has_class(byte, kWordByte)) {
    if (position_ == period_end_) {
      return scan_word();
    }
    if (has_class(byte, kDigit)) {
      return scan_number();
    }
    if (peek_byte(1) == '\'') [[unlikely]] {
      switch (byte | 0x20) {
        case 'x':
          return scan_quoted_digits(kHexDigit, TokenType::kHexString);
        case 'b':
          return scan_quoted_digits(kBitDigit, TokenType::kBitString);
        case 'n':
          ++position_;
          return scan_quoted(token) == TokenType::kString ? TokenType::kNationalString
                                                          : TokenType::kInvalid;
        default:
          break;
      }
    }
    return scan_word();
  }
  if (is_quote(byte)) {
    return scan_quoted(token);
  }
  if (byte == '.') {
    if (peek_byte(1) == '.') {
      position_ += 2;
      return TokenType::kSymbol;
    }
    if (position_ != identifier_end_ && has_class(peek_byte(1), kDigit)) {
      return scan_number();
    }
    period_end_ = ++position_;
    return TokenType::kSymbol;
  }
  return byte == '@' ? scan_variable(token) : scan_symbol();
}

TokenType Lexer::scan_word() {
  const bool follows_period = position_ == period_end_;
  skip_name(kWordByte);
  identifier_end_ = position_;
  return follows_period || (peek_byte() == '.' && has_class(peek_byte(1), kWordByte))
             ? TokenType::kQualifiedWord
             : TokenType::kWord;
}

TokenType Lexer::scan_number() {
  const char* const start = position_;
  if (*start == '0' && (peek_byte(1) == 'x' || peek_byte(1) == 'b')) {
    const bool is_hexadecimal = peek_byte(1) == 'x';
    position_ += 2;
    skip_bytes_of_class(is_hexadecimal ? kHexDigit : kBitDigit);
    if (position_ == start + 2 || has_class(peek_byte(), kWordByte)) {
      return scan_word();
    }
    return is_hexadecimal ? TokenType::kHexNumber : TokenType::kBitString;
  }
  skip_bytes_of_class(kDigit);
  const bool has_fraction = peek_byte() == '.' && peek_byte(1) != '.';
  if (has_fraction) {
    ++position_;
    skip_bytes_of_class(kDigit);
  }
  if ((peek_byte() | 0x20) == 'e') {
    const std::size_t prefix_size = peek_byte(1) == '+' || peek_byte(1) == '-' ? 2 : 1;
    if (has_class(peek_byte(prefix_size), kDigit)) {
      position_ += prefix_size;
      skip_bytes_of_class(kDigit);
      return TokenType::kFloat;
    }
    if (has_fraction) {
      return TokenType::kInvalid;
    }
  }
  if (has_fraction) {
    return TokenType::kDecimal;
  }
  // An identifier may start with digits.
  return has_class(peek_byte(), kWordByte) ? scan_word() : TokenType::kInteger;
}

TokenType Lexer::scan_quoted(Token& token) {
  const char quote = *position_++;
  const bool decodes_backslash = has_backslash_escapes(quote, dialect_);
  const char* next_quote = find_character(end_, quote);
  while (next_quote != end_) {
    const char* escape = decodes_backslash ? find_character(next_quote, '\\') : next_quote;
    if (escape == next_quote && (next_quote + 1 == end_ || next_quote[1] != quote)) {
      position_ = next_quote + 1;
      if (quote == '`' || (quote == '"' && dialect_.ansi_quotes)) {
        identifier_end_ = position_;
        return TokenType::kQuotedIdentifier;
      }
      return TokenType::kString;
    }
    token.has_escapes = true;
    position_ = escape + 2;
    if (position_ > next_quote) {
      next_quote = find_character(end_, quote);
    }
  }
  position_ = end_;
  return TokenType::kInvalid;
}

TokenType Lexer::scan_quoted_digits(std::uint8_t digit_class, TokenType type) {
  position_ += 2;
  const char* const digits = position_;
  skip_bytes_of_class(digit_class);
  if (peek_byte() != '\'' || (type == TokenType::kHexString && (position_ - digits) % 2 != 0)) {
    return TokenType::kInvalid;
  }
  ++position_;
  return type;
}

TokenType Lexer::scan_variable(Token& token) {
  ++position_;
  if (peek_byte() == '@') {
    ++position_;
    return TokenType::kSymbol;
  }
  if (!is_quote(peek_byte())) {
    skip_name(kVariableByte);
  } else if (scan_quoted(token) == TokenType::kInvalid) {
    return TokenType::kInvalid;
  }
  return TokenType::kUserVariable;
}

TokenType Lexer::scan_symbol() {
  const char byte = *position_++;
  const auto accept_byte = [this](char expected) {
    const bool matches = peek_byte() == expected;
    position_ += matches ? 1 : 0;
    return matches;
  };
  switch (byte) {
    case '<':
      if (accept_byte('=') || !accept_byte('<')) {
        accept_byte('>');
      }
      break;
    case '>':
      if (!accept_byte('=')) {
        accept_byte('>');
      }
      break;
    case '-':
      if (accept_byte('>')) {
        accept_byte('>');
      }
      break;
    case '!':
    case ':':
      accept_byte('=');
      break;
    case '|':
    case '&':
      accept_byte(byte);
      break;
    case '\\':
      return accept_byte('N') ? TokenType::kSymbol : TokenType::kInvalid;
    default:
      break;
  }
  return TokenType::kSymbol;
}

std::string_view decode_token(const Token& token, Dialect dialect, Arena& arena) {
  switch (token.type) {
    case TokenType::kString:
    case TokenType::kQuotedIdentifier:
      return decode_quoted(token.text, token.has_escapes, dialect, arena);
    case TokenType::kNationalString:
    case TokenType::kUserVariable: {
      const std::string_view text = token.text.substr(1);
      return !text.empty() && is_quote(text.front())
                 ? decode_quoted(text, token.has_escapes, dialect, arena)
                 : text;
    }
    case TokenType::kHexNumber:
    case TokenType::kHexString:
      return decode_digits(token.text, 4, arena);
    case TokenType::kBitString:
      return decode_digits(token.text, 1, arena);
    default:
      return token.text;
  }
}

}  // namespace tenantdb::sql
