#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <memory>
#include <optional>
#include <string_view>
#include <type_traits>

#include "sql/parser/ast.h"
#include "sql/parser/lexer.h"

namespace tenantdb::sql::grammar {

class ProgramBuilder;

template <typename T>
using ListBuilder = absl::InlinedVector<T, 4>;

// The state of one parse: the position in the text, the arena and the nesting limits.
// Keywords are passed in upper case.
class TokenStream {
 public:
  TokenStream(std::string_view text, Dialect dialect, Arena& arena);

  Dialect get_dialect() const { return dialect_; }
  const Token& get_token() const { return token_; }
  Token peek_token(std::size_t distance = 1) const;
  void advance();

  // Each takes a sequence of keywords or symbols, and consumes all of them or none.
  template <typename... Spellings>
  bool is_at(std::string_view first, Spellings... rest) const {
    return token_.matches(first) && (sizeof...(rest) == 0 || is_followed_by({rest...}));
  }
  template <typename... Spellings>
  bool accept(std::string_view first, Spellings... rest) {
    if (!is_at(first, rest...)) {
      return false;
    }
    for (std::size_t count = 0; count <= sizeof...(rest); ++count) {
      advance();
    }
    return true;
  }
  template <typename... Spellings>
  void expect(Spellings... spellings) {
    (expect_one(spellings), ...);
  }

  // Each takes alternatives.
  bool is_at_any(std::initializer_list<std::string_view> spellings) const;
  bool accept_any(std::initializer_list<std::string_view> spellings);
  void expect_any(std::initializer_list<std::string_view> spellings);
  // Throws error 1235 for "<prefix><keyword>" if one of the keywords is next.
  void reject_any(std::initializer_list<std::string_view> keywords, std::string_view prefix = {});

  bool is_at_end() const { return token_.type == TokenType::kEnd || token_.matches(";"); }
  bool is_at_identifier() const;
  bool is_at_string() const { return token_.type == TokenType::kString; }

  // Consumes any token and returns its decoded contents.
  std::string_view read_contents();
  // These return UTF-8.
  std::string_view read_identifier();
  std::string_view read_string();
  // An identifier, a reserved word or a string.
  std::string_view read_name();
  std::string_view read_user_variable();
  ast::TableName read_table_name();
  // "(a, b)".
  ast::List<std::string_view> read_identifier_list();
  std::uint64_t read_unsigned();
  // Saturates, so that range checks still fail.
  std::uint32_t read_length();

  const char* get_position() const { return token_.text.data(); }
  // From `start` to the end of the last consumed token.
  std::string_view get_text_since(const char* start) const;
  std::string_view get_remaining_text() const { return lexer_.get_remaining_text(); }

  [[noreturn]] void throw_syntax_error() const;

  template <typename T>
  T& create() {
    return *arena_.create<T>();
  }
  template <typename T>
  ast::List<T> copy_list(const T* items, std::size_t count) {
    if (count == 0) {
      return {};
    }
    T* const copy = reinterpret_cast<T*>(arena_.allocate(sizeof(T) * count));
    std::uninitialized_copy_n(items, count, copy);
    return {copy, count};
  }
  template <typename T>
  ast::List<T> copy_list(const ListBuilder<T>& items) {
    return copy_list(items.data(), items.size());
  }
  std::string_view copy_text(std::string_view text) { return arena_.copy(text); }
  std::string_view to_lower_case(std::string_view text);

  // Parses one or more comma-separated items.
  template <typename ParseItem>
  auto read_list(ParseItem parse_item) {
    ListBuilder<std::invoke_result_t<ParseItem, TokenStream&>> items;
    do {
      items.push_back(parse_item(*this));
    } while (accept(","));
    return copy_list(items);
  }

  // Null outside a stored program.
  ProgramBuilder* get_program() const { return program_; }
  void set_program(ProgramBuilder* program) { program_ = program; }

  std::uint32_t allocate_parameter() { return parameter_count_++; }
  std::uint32_t get_parameter_count() const { return parameter_count_; }

  // Checks a subtree's height against kMaxNestingDepth and reports it to the enclosing Level.
  void record_height(std::size_t height);

  // One level of recursion. It bounds the parser's own depth, and measures the height of what is
  // parsed during its lifetime.
  class Level {
   public:
    explicit Level(TokenStream& tokens);
    ~Level();
    Level(const Level&) = delete;
    Level& operator=(const Level&) = delete;

   private:
    TokenStream& tokens_;
    std::uint16_t outer_height_;
  };
  // The greatest height recorded within the innermost Level.
  std::uint16_t get_height() const { return height_; }

 private:
  bool is_followed_by(std::initializer_list<std::string_view> spellings) const;
  void expect_one(std::string_view spelling);
  std::string_view to_utf8(std::string_view text);

  std::string_view text_;
  Dialect dialect_;
  Arena& arena_;
  Lexer lexer_;
  Token token_;
  const char* consumed_end_;
  ProgramBuilder* program_ = nullptr;
  std::uint32_t token_count_ = 0;
  std::uint32_t parameter_count_ = 0;
  std::uint16_t depth_ = 0;
  std::uint16_t height_ = 0;
};

}  // namespace tenantdb::sql::grammar
