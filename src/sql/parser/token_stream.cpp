#include "sql/parser/token_stream.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>
#include <string>

#include "sql/error.h"
#include "sql/parser/parser.h"
#include "sql/preemption.h"
#include "sql/stack_check.h"

namespace tenantdb::sql::grammar {
namespace {

constexpr std::size_t kErrorContextBytes = 80;
constexpr std::uint32_t kTokensPerYield = 2048;
// A plan copies a name for each column and each use. Stored names have lower limits of their own.
constexpr std::size_t kMaxIdentifierBytes = 4096;

void check_identifier_length(const Token& token) {
  if (token.text.size() > kMaxIdentifierBytes) {
    throw_error(ErrorNumber::kIdentifierTooLong, "An identifier has {} bytes; the limit is {}",
                token.text.size(), kMaxIdentifierBytes);
  }
}

[[noreturn]] void throw_nesting_error() {
  throw_error(ErrorNumber::kNestingTooDeep, "The statement is nested more than {} levels deep",
              kMaxNestingDepth);
}

}  // namespace

TokenStream::TokenStream(std::string_view text, Dialect dialect, Arena& arena)
    : text_(text),
      dialect_(dialect),
      arena_(arena),
      lexer_(text, dialect),
      token_(lexer_.read_token()),
      consumed_end_(token_.text.data()) {}

Token TokenStream::peek_token(std::size_t distance) const {
  Lexer lookahead = lexer_;
  for (; distance > 1; --distance) {
    lookahead.read_token();
  }
  return lookahead.read_token();
}

void TokenStream::advance() {
  consumed_end_ = token_.text.data() + token_.text.size();
  token_ = lexer_.read_token();
  if (++token_count_ % kTokensPerYield == 0) {
    pass_preemption_point();
  }
}

bool TokenStream::is_followed_by(std::initializer_list<std::string_view> spellings) const {
  Lexer lookahead = lexer_;
  return std::ranges::all_of(spellings, [&lookahead](std::string_view spelling) {
    return lookahead.read_token().matches(spelling);
  });
}

void TokenStream::expect_one(std::string_view spelling) {
  if (!accept(spelling)) {
    throw_syntax_error();
  }
}

bool TokenStream::is_at_any(std::initializer_list<std::string_view> spellings) const {
  return std::ranges::any_of(
      spellings, [this](std::string_view spelling) { return token_.matches(spelling); });
}

bool TokenStream::accept_any(std::initializer_list<std::string_view> spellings) {
  const bool matches = is_at_any(spellings);
  if (matches) {
    advance();
  }
  return matches;
}

void TokenStream::expect_any(std::initializer_list<std::string_view> spellings) {
  if (!accept_any(spellings)) {
    throw_syntax_error();
  }
}

void TokenStream::reject_any(std::initializer_list<std::string_view> keywords,
                             std::string_view prefix) {
  for (const std::string_view keyword : keywords) {
    if (token_.matches(keyword)) {
      throw_not_supported(std::string(prefix).append(keyword));
    }
  }
}

bool TokenStream::is_at_identifier() const {
  return token_.type == TokenType::kQuotedIdentifier || token_.type == TokenType::kQualifiedWord ||
         (token_.type == TokenType::kWord && !is_reserved_word(token_.text));
}

std::string_view TokenStream::read_contents() {
  const std::string_view contents = decode_token(token_, dialect_, arena_);
  advance();
  return contents;
}

std::string_view TokenStream::read_identifier() {
  if (!is_at_identifier()) {
    throw_syntax_error();
  }
  return read_name();
}

std::string_view TokenStream::read_string() {
  if (!is_at_string() && token_.type != TokenType::kNationalString) {
    throw_syntax_error();
  }
  return to_utf8(read_contents());
}

std::string_view TokenStream::read_name() {
  if (token_.type != TokenType::kWord && !is_at_string() && !is_at_identifier()) {
    throw_syntax_error();
  }
  check_identifier_length(token_);
  const std::string_view name = read_contents();
  if (name.find('\0') != std::string_view::npos) {
    throw_error(ErrorNumber::kInvalidCharacterString, "An identifier cannot contain a NUL byte");
  }
  return to_utf8(name);
}

std::string_view TokenStream::read_user_variable() {
  if (token_.type != TokenType::kUserVariable) {
    throw_syntax_error();
  }
  check_identifier_length(token_);
  return to_utf8(read_contents());
}

ast::TableName TokenStream::read_table_name() {
  const std::string_view first = read_identifier();
  if (!accept(".")) {
    return {{}, first};
  }
  return {first, read_identifier()};
}

ast::List<std::string_view> TokenStream::read_identifier_list() {
  expect("(");
  const auto names = read_list([](TokenStream& tokens) { return tokens.read_identifier(); });
  expect(")");
  return names;
}

std::uint64_t TokenStream::read_unsigned() {
  std::uint64_t value = 0;
  const char* const end = token_.text.data() + token_.text.size();
  if (token_.type != TokenType::kInteger ||
      std::from_chars(token_.text.data(), end, value).ec != std::errc()) {
    throw_syntax_error();
  }
  advance();
  return value;
}

std::uint32_t TokenStream::read_length() {
  return static_cast<std::uint32_t>(std::min<std::uint64_t>(read_unsigned(), UINT32_MAX));
}

std::string_view TokenStream::get_text_since(const char* start) const {
  return {start, static_cast<std::size_t>(std::max(consumed_end_, start) - start)};
}

void TokenStream::throw_syntax_error() const {
  const std::size_t offset = token_.text.data() - text_.data();
  if (token_.type == TokenType::kInvalid &&
      (text_.substr(offset).starts_with('#') || text_.substr(offset).starts_with("--"))) {
    throw_error(ErrorNumber::kSyntaxError,
                "A comment hides statements because its line ends with a lone CR; convert the line "
                "ends to LF or CRLF");
  }
  const ConvertedText context = convert_charset(text_.substr(offset, kErrorContextBytes),
                                                dialect_.charset, Charset::kUtf8mb4, arena_);
  throw_error(ErrorNumber::kSyntaxError,
              "You have an error in your SQL syntax near '{}' at line {}", context.text,
              1 + std::count(text_.begin(), text_.begin() + offset, '\n'));
}

std::string_view TokenStream::to_lower_case(std::string_view text) {
  if (std::ranges::none_of(text, absl::ascii_isupper)) {
    return text;
  }
  char* const copy = arena_.allocate(text.size());
  std::ranges::transform(text, copy, absl::ascii_tolower);
  return {copy, text.size()};
}

std::string_view TokenStream::to_utf8(std::string_view text) {
  if (is_ascii(text)) {
    return text;
  }
  const Charset source = is_code_page(dialect_.charset) ? dialect_.charset : Charset::kBinary;
  const ConvertedText converted = convert_charset(text, source, Charset::kUtf8mb4, arena_);
  if (converted.error_offset) {
    throw_error(ErrorNumber::kInvalidCharacterString, "Invalid utf8mb4 character string: '{}'",
                converted.text.substr(0, kErrorContextBytes));
  }
  return converted.text;
}

void TokenStream::record_height(std::size_t height) {
  if (height > kMaxNestingDepth) {
    throw_nesting_error();
  }
  height_ = std::max(height_, static_cast<std::uint16_t>(height));
}

TokenStream::Level::Level(TokenStream& tokens) : tokens_(tokens), outer_height_(tokens.height_) {
  if (tokens_.depth_ == kMaxNestingDepth) {
    throw_nesting_error();
  }
  check_stack();
  ++tokens_.depth_;
  tokens_.height_ = 0;
}

TokenStream::Level::~Level() {
  --tokens_.depth_;
  tokens_.height_ = std::max(tokens_.height_, outer_height_);
}

}  // namespace tenantdb::sql::grammar
